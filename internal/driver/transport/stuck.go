package transport

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A connection can be stuck while its peer is within reach: its flow takes a
// broken path, or the kernel is backing off after a loss that has ended. So once
// the kernel's retransmission has timed out, a second connection is dialled, and
// it takes over if it is ready while the first is still stuck. Where the peer is
// dead or the link is merely full, the first is left alone.

const (
	// suspectAfter is how many frames go unanswered before the kernel is asked, and
	// stuckCheck how often it is asked at most.
	suspectAfter = 2
	stuckCheck   = 50 * time.Millisecond
)

// seemsStuck is called for each frame sent. After a yes, the caller must call bypass.
func (c *conn) seemsStuck() bool {
	if c.unanswered.Add(1) <= suspectAfter || c.bypassing.Load() {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.socket == nil || time.Since(c.checked) < stuckCheck {
		return false
	}
	c.checked = time.Now()
	return c.socket.direct.retransmitting() && !c.bypassing.Swap(true)
}

// bypass dials a peer again, and serves that connection if it replaces old.
func (t *Transport) bypass(old *conn, to cluster.Contact) {
	s, stream, err := t.connect(t.ctx, to.Addr, forFrames)
	if old.bypassing.Store(false); err != nil {
		return
	}
	c := &conn{dialled: routeKey(to), addr: to.Addr, opened: time.Now()}
	t.mu.Lock()
	replaces := t.routes[c.dialled] == old && old.socket.direct.retransmitting()
	if replaces {
		t.routes[c.dialled] = c
	}
	t.mu.Unlock()
	if !replaces {
		s.Close()
		return
	}
	old.close(stuck)
	t.serve(c, s, stream)
	t.forget(c)
}
