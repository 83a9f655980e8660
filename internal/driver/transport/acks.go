package transport

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/fifo"
)

// Linux lets an acknowledgement wait for an answer only while a connection is chatty. After one
// pause it acknowledges at once, in a packet of its own, though the answer is a millisecond away.
// Between nodes nearly every exchange follows a pause, so the kernel is told again after each.

// ackPause is just over the 40 ms after which the kernel stops waiting.
const ackPause = 50 * time.Millisecond

var ackEpoch = time.Now()

// ackDelays has the connections that were heard lately, nearly in the order in which they may have paused.
// Other connections' frames drive it, so it costs no wake-up.
type ackDelays struct {
	due   atomic.Int64 // of the first
	mu    sync.Mutex
	queue []ackDelay
}

type ackDelay struct {
	conn *conn
	due  time.Duration
}

// heard is called for each packet that arrives.
func (a *ackDelays) heard(c *conn) {
	now := time.Since(ackEpoch)
	queued := c.heardAt.Swap(int64(now)) != 0
	if queued && now < time.Duration(a.due.Load()) {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if !queued {
		a.queue = append(a.queue, ackDelay{c, now + ackPause})
	}
	for len(a.queue) > 0 && a.queue[0].due <= now {
		first := a.queue[0].conn
		a.queue = fifo.Drop(a.queue, 1)
		if at := first.heardAt.Load(); now-time.Duration(at) >= ackPause && first.heardAt.CompareAndSwap(at, 0) {
			first.socket.direct.delayAcks()
		} else {
			a.queue = append(a.queue, ackDelay{first, time.Duration(first.heardAt.Load()) + ackPause})
		}
	}
	if len(a.queue) > 0 {
		a.due.Store(int64(a.queue[0].due))
	}
}
