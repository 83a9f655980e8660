package snapshot

import (
	"slices"
	"sync"
	"time"
)

const (
	// maxIdleConns leaves room for a whole cell.
	maxIdleConns = 192
	// A receiver keeps an idle connection for less time than a sender does.
	keepIdle    = 20 * time.Second
	servingIdle = 2 * keepIdle
)

// pool keeps connections between snapshots, since a handshake can take longer than
// a small snapshot.
type pool struct {
	mu sync.Mutex
	// idle has the latest first, so that a second connection to one peer can expire.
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
		oldest := p.idle[maxIdleConns-1]
		oldest.expiry.Stop()
		_ = oldest.conn.Close()
		p.idle = p.idle[:maxIdleConns-1]
	}
	p.idle = slices.Insert(p.idle, 0, idleConn{addr, c, time.AfterFunc(keepIdle, func() {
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
