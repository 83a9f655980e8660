package replica

import (
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/rows"
	"github.com/spotkv/spotkv/internal/core/replica/entry"
)

// Expired keys read as missing at once. Sweeping only frees their space, so it
// goes one shard at a time, slowly unless it finds many. Each step may
// be an entry, which costs as many packets as a write, so steps are large and rare.
const (
	sweepKeys     = 512
	sweepInterval = 400 * time.Millisecond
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
	// running means that a step is with a worker.
	running bool
}

func (l *leader) sweepDue() bool {
	if !l.takesOwnWrites() {
		return false
	}
	expired := l.tip.NextExpiry != 0 && l.tip.NextExpiry <= l.r.host.time
	return l.sweep.from != nil || (expired && l.r.now()-l.sweep.finished >= sweepRest)
}

// sweepTask is one step of a pass, as a job.
type sweepTask struct {
	leader  *leader
	from    []byte
	since   int
	written rows.Footprint
}

func (l *leader) sweepSome() {
	if l.sweep.from == nil {
		l.sweep = sweep{from: l.r.span.Lo}
	}
	l.sweep.running = true
	l.r.offload(&l.jobs, &sweepTask{leader: l, from: l.sweep.from}, eval.Light)
}

func (t *sweepTask) prepare(call *eval.Call) ([]*rows.Layer, bool) {
	l := t.leader
	if l.sweep.running = l.takesOwnWrites(); !l.sweep.running {
		return nil, false
	}
	l.prepareWrite(call)
	call.Lane = eval.Large // a step bounds itself
	t.since = l.watch()
	return l.unappliedRows(), true
}

func (t *sweepTask) evaluate(e eval.Evaluator, call *eval.Call) {
	t.from = e.Sweep(call, t.from, sweepKeys)
	t.written = call.Tx.Written()
}

// finish keeps a step unless a key that it removes has changed. Those that it
// leaves may have: every write lowers nextExpiry for itself.
func (t *sweepTask) finish(call *eval.Call) {
	l, h := t.leader, t.leader.r.host
	l.sweep.running = false
	if l.conflict(t.since, &t.written) != nil || !l.takesOwnWrites() {
		return
	}
	l.addChanges(call)
	if l.sweep.from = t.from; t.from == nil {
		l.tip.NextExpiry, l.sweep.finished = l.sweep.nextExpiry, l.r.now()
		l.batch = entry.AppendSwept(l.batch, l.tip.NextExpiry)
	}
	l.proposeIfFull()
	if len(call.Tx.Changes()) >= sweepKeys/4 {
		h.nextSweep = min(h.nextSweep, h.now+tickInterval)
	}
}

func (t *sweepTask) fail() {
	t.leader.conflict(t.since, &t.written) // to end the watch
	t.leader.sweep.running = false
	t.leader.r.host.sweepAt++ // or the other shards would never get a turn
}

func (*sweepTask) cancel()   {}
func (*sweepTask) size() int { return 0 }

// tickSweep sweeps the first shard that is due, going round in turn.
func (h *Host) tickSweep() {
	h.nextSweep = h.now + slowInterval
	for range h.ordered {
		h.sweepAt %= len(h.ordered)
		if l := h.ordered[h.sweepAt].leader; l != nil && l.sweep.running {
			h.nextSweep = h.now + sweepInterval
			return
		} else if l != nil && l.sweepDue() {
			h.nextSweep = h.now + sweepInterval
			l.sweepSome()
			return
		}
		h.sweepAt++
	}
}
