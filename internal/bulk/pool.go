package bulk

import (
	"slices"
	"sync"
	"time"
)

const (
	maxIdleConns = 64
	// A receiver keeps an idle connection for less time than a sender does.
	keepIdle    = 20 * time.Second
	servingIdle = 2 * keepIdle
)

// pool keeps connections between copies, since a handshake can take longer than
// a small copy.
type pool struct {
	mu   sync.Mutex
	idle []idleConn
}

type idleConn struct {
	addr   string
	conn   *conn
	expiry *time.Timer
}

func (p *pool) put(addr string, c *conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.idle) == maxIdleConns {
		_ = c.Close()
		return
	}
	p.idle = append(p.idle, idleConn{addr, c, time.AfterFunc(keepIdle, func() {
		if p.take(func(i idleConn) bool { return i.conn == c }) != nil {
			_ = c.Close()
		}
	})})
}

func (p *pool) take(match func(idleConn) bool) *conn {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := slices.IndexFunc(p.idle, match)
	if at < 0 {
		return nil
	}
	found := p.idle[at]
	found.expiry.Stop()
	p.idle = slices.Delete(p.idle, at, at+1)
	return found.conn
}

func (p *pool) close() {
	all := func(idleConn) bool { return true }
	for c := p.take(all); c != nil; c = p.take(all) {
		_ = c.Close()
	}
}
