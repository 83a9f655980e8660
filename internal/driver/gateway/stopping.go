package gateway

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spotkv/spotkv/internal/redis/resp"
)

const (
	// drainLimit is how long a stopping gateway waits for its clients. For the last answerTime of that, it only fails their commands.
	drainLimit, answerTime = 14 * time.Second, time.Second
	// moveGrace is how long clients get to switch to the successor.
	moveGrace = 5 * time.Second
)

// safeMovers are the libraries that are known to move to a successor safely. node-redis is not one: it loses a WATCH or a SELECT,
// cuts a MULTI in two, and may never reconnect. It can also be set to give no name, so a list of the unsafe ones would not do.
// Nor is ioredis: it cuts an open MULTI in two, and forgets for good the address that it was given.
var safeMovers = []string{"go-redis", "redis-py"}

func movesSafely(library string) bool {
	name, _, _ := strings.Cut(library, "(") // after which a framework adds its own
	return slices.Contains(safeMovers, name)
}

// drain returns once every connection has ended, or at the limit.
func (s *server) drain(running *sync.WaitGroup) {
	s.failsAt.Store(int64(time.Since(s.started) + drainLimit - answerTime))
	s.backend.LapseWritesIn(drainLimit - answerTime - firstGrace) // those under way may have later deadlines
	s.eachSession((*session).stop)
	failing := time.AfterFunc(drainLimit-answerTime, func() {
		s.eachSession(func(c *session) { c.pipe.failAll() })
	})
	defer failing.Stop()
	ended := make(chan struct{})
	go func() { running.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(drainLimit):
		s.eachSession(func(c *session) { c.socket.Close() })
	}
}

// beforeStop shortens a write's hold so that it ends before a stopping gateway gives it up. UNKNOWN must not come before its deadline.
func (s *server) beforeStop(hold, now time.Duration) time.Duration {
	if at := time.Duration(s.failsAt.Load()); at != 0 {
		return min(hold, max(at-now-firstGrace, time.Millisecond))
	}
	return hold
}

// finishesTransaction reports whether a stopping gateway goes on reading a connection. A library that reconnects
// by itself would send the rest of a transaction without its WATCH or MULTI. It is for the reader.
func (c *session) finishesTransaction() bool {
	return (c.tx.open || c.tx.doomed || len(c.tx.tokens) > 0) && time.Since(c.server.started) < time.Duration(c.server.failsAt.Load())
}

// stop ends the reading of commands, once no transaction is open. Those already read are still answered.
func (c *session) stop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopAt = time.Now(); c.movable && movesSafely(c.labels.library) {
		c.stopAt = c.stopAt.Add(moveGrace)
		notice := resp.AppendBulk([]byte(">4\r\n"), "MOVING")
		notice = resp.AppendInt(resp.AppendInt(notice, c.server.started.UnixMilli()), int64(moveGrace/time.Second))
		c.pipe.push(resp.AppendBulk(notice, c.server.Successor))
	}
	c.deadline = c.stopAt
	_ = c.socket.SetReadDeadline(c.stopAt)
}

// failAll gives up reads as well as writes, and lets no further call start. Their errors are still written.
func (p *pipeline) failAll() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.left, p.over = true, true
	p.hangUp()
	if p.batch != nil {
		p.stream.GiveUp()
	}
}
