package conn

import (
	"sync/atomic"
	"time"

	"github.com/spotkv/spotkv/internal/base/budget"
)

// What a connection takes before it holds any command: stacks, a read buffer, and
// what it keeps for reuse. The first connections keep enough for deep pipelines,
// and the rest are lean.
const (
	leanBytes  = 32 << 10
	roomyBytes = 256 << 10
	// tlsBytes is for the records of a TLS connection, and its deeper stacks.
	tlsBytes = 32 << 10
	// leanOps and leanOutput bound what a lean connection keeps between commands.
	leanOps, leanOutput = 4, 1 << 10
)

// hoardTime is how long a client may keep much memory waiting for it while the gateway is short.
const hoardTime = 2 * time.Second

// MostClients returns how many connections fit three quarters of their reservation. The rest is for the roomy ones.
func MostClients(memory budget.Gateway, secure bool) int {
	each := leanBytes
	if secure {
		each += tlsBytes
	}
	return max(memory.Connections*3/4/each, 1)
}

// takeOne lowers a count unless it is zero, and reports whether it did.
func takeOne(count *atomic.Int64) bool {
	for n := count.Load(); n > 0; n = count.Load() {
		if count.CompareAndSwap(n, n-1) {
			return true
		}
	}
	return false
}

// hold changes what is counted in some variable.
func (s *Shared) hold(counted *int, bytes int) {
	if bytes != *counted {
		s.held.Add(int64(bytes - *counted))
		*counted = bytes
	}
}

// pressed reports whether there is no room for a new large command. Heavy clients then wait, and the driver is told.
func (s *Shared) pressed() bool {
	short := s.ShortWithout(0)
	if short {
		s.Shortage()
	}
	return short
}

// ShortWithout reports whether memory would be short with some bytes freed.
func (s *Shared) ShortWithout(bytes int) bool {
	return !s.Memory.Commands.Admits(int(s.held.Load())-bytes, budget.SmallBytes+1)
}

// finishes reports whether there is room for what is already under way: a command that is partly
// read, or a reply. Large ones may go on to three quarters of the reservation.
func (s *Shared) finishes(bytes int) bool { return s.finishesBeside(int(s.held.Load()), bytes) }

func (s *Shared) finishesBeside(held, bytes int) bool {
	return (s.Memory.Commands*3/2).Admits(held, bytes) && held < int(s.Memory.Commands)
}

// claimRoom reports whether the gateway finishes something of a size. If so, it adds a reply's bytes to the shared total
// in the same step, so that no other thread finds the same room. The charge for that reply then adds nothing more.
func (p *pipeline) claimRoom(size, replyBytes int) bool {
	s := p.shared
	for {
		held := s.held.Load()
		switch {
		case !s.finishesBeside(int(held), size):
			s.Shortage()
			return false
		case replyBytes <= p.reportStep():
			return true
		case s.held.CompareAndSwap(held, held+int64(replyBytes)):
			p.reported += replyBytes
			return true
		}
	}
}

// slim lets go of what a deep pipeline has left behind in a lean connection.
func (p *pipeline) slim() {
	if p.lean && p.ops.Len() == 0 && p.deepest > leanOps {
		p.tags = tagIndex{}
		p.running, p.picked = nil, nil
		p.spareOps, p.spareBatches = nil, nil
		p.calls, p.deepest = nil, 0
	}
}

// hoard is memory that only the client can free: by reading its replies, or by finishing a command or transaction.
type hoard struct {
	bytes int
	// since is when it grew past lightBytes, or zero.
	since time.Duration
}

func (h *hoard) set(bytes int, now time.Duration) {
	if h.bytes = bytes; bytes <= lightBytes {
		h.since = 0
	} else if h.since == 0 {
		h.since = now
	}
}

// excuse has the client's time begin again.
func (h *hoard) excuse(now time.Duration) {
	if h.since != 0 {
		h.since = now
	}
}

// overdue returns the bytes, if there have been many for hoardTime.
func (h *hoard) overdue(now time.Duration) int {
	if h.since == 0 || now-h.since < hoardTime {
		return 0
	}
	return h.bytes
}
