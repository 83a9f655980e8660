package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Expired keys read as missing at once. Sweeping only frees their space, so it
// goes one shard at a time, slowly unless it finds many.
const (
	sweepKeys     = 128
	sweepInterval = 100 * time.Millisecond
	// sweepRest is the least time between two passes over one shard.
	sweepRest = 5 * time.Second
)

// sweep is a leader's pass over its shard.
type sweep struct {
	// from is the row to go on from, or nil between passes.
	from []byte
	// nextExpiry is the earliest seen or written since the pass began.
	nextExpiry cluster.Millis
	finished   time.Duration
}

func (l *leader) sweepDue() bool {
	if !l.takesOwnWrites() {
		return false
	}
	expired := l.tip.NextExpiry != 0 && l.tip.NextExpiry <= l.r.host.time
	return l.sweep.from != nil || (expired && l.r.now()-l.sweep.finished >= sweepRest)
}

// sweepSome takes the pass one step on, and reports whether that freed much.
func (l *leader) sweepSome() bool {
	if l.sweep.from == nil {
		l.sweep = sweep{from: l.r.span.Lo}
	}
	call := l.beginWrite()
	l.sweep.from = l.r.host.Evaluator.Sweep(call, l.sweep.from, sweepKeys)
	l.endWrite(call)
	if l.sweep.from == nil {
		l.openBatch()
		l.tip.NextExpiry, l.sweep.finished = l.sweep.nextExpiry, l.r.now()
		l.batch = appendSwept(l.batch, l.tip.NextExpiry)
	}
	return len(call.Tx.Changes()) >= sweepKeys/4
}

// tickSweep sweeps the first shard that is due, going round in turn.
func (h *Host) tickSweep() {
	h.nextSweep = h.now + slowInterval
	for range h.ordered {
		h.sweepAt %= len(h.ordered)
		if l := h.ordered[h.sweepAt].leader; l != nil && l.sweepDue() {
			if h.nextSweep = h.now + sweepInterval; l.sweepSome() {
				h.nextSweep = h.now + tickInterval
			}
			return
		}
		h.sweepAt++
	}
}
