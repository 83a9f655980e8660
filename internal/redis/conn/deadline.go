package conn

import "time"

// A command gets its deadline when it is read: a hold later, on the clock that the router uses too. A batch has the deadline of
// its first command, and so do all its calls.
//
// But ordered commands take turns, and no pipeline may be too long. So a command whose turn comes at the usual pace gets a whole hold
// from then. Behind a stall it keeps its deadline, or the client would time out and send all the commands again, also those that were served.
// journal/bugs/writes-outlast-hold.md has the cases.

// firstGrace is what a command has in any case, so that a shard that serves can answer. It halves at each further failure.
const firstGrace, leastGrace = 250 * time.Millisecond, firstGrace / 4

// stallTime is how long a batch may take without leaving the next too little of a client's patience for a whole hold.
const stallTime = 400 * time.Millisecond

// Behind a stall, a command also gets workMargin times as long as the shards worked on the last batch. It is
// likely to be as much work, which a busy node takes several times as long to save. With less it would end as UNKNOWN.
const workMargin = 4

// haste is what keeps a connection's commands to their deadlines. Its times may be zero.
type haste struct {
	// failedAt is when a batch last failed after a long wait.
	failedAt time.Duration
	grace    time.Duration
	// stalledAt is when a stall last ended.
	stalledAt time.Duration
	// worked is how long the shards worked on the last batch.
	worked time.Duration
	// writing means that a write has come since no command was unanswered. If a read then outlasted its client, that write would be sent again.
	writing bool
}

func (s *Shared) holdOf(write bool) time.Duration {
	if write {
		return s.WriteHold
	}
	return s.Hold
}

func (p *pipeline) holdOf(write bool) time.Duration { return p.shared.holdOf(write || p.haste.writing) }

// setDeadline is for a command that is about to join the queue. Reads that share the queue with a write have a write's hold.
func (p *pipeline) setDeadline(o *op) {
	if o.write && !p.haste.writing {
		for earlier := range p.ops.Iter() {
			earlier.deadline = min(earlier.deadline, earlier.queued+p.shared.WriteHold)
		}
	}
	p.haste.writing = o.write || (p.haste.writing && !o.lone)
	o.deadline = o.queued + p.holdOf(o.job != nil)
}

// deadlineInTurn returns the deadline of a batch that starts now with some command, and may write.
func (p *pipeline) deadlineInTurn(o *op, write bool) time.Duration {
	at := p.now + p.holdOf(write)
	switch {
	case p.waits(o):
		at = min(at, p.now+max(p.timeToWait(), leastRest))
	case o.patient:
	case o.queued < p.haste.failedAt:
		at = max(o.deadline, p.now+p.haste.grace)
	case o.queued < p.haste.stalledAt && p.now < o.deadline+firstGrace: // any later, haste could not keep a client from timing out
		at = max(o.deadline, min(at, p.now+firstGrace+workMargin*p.haste.worked))
	}
	// UNKNOWN must not come before a write's deadline, also from a gateway that stops.
	if stop := time.Duration(p.shared.failsAt.Load()); stop != 0 && write {
		at = min(at, max(stop-firstGrace, p.now+time.Millisecond))
	}
	return at
}

// note takes in how long a batch has taken, and whether it has failed a command.
func (h *haste) note(p *pipeline, b *batch, failed bool) {
	took := p.now - b.began
	h.worked = 0
	if took >= stallTime && len(b.requests) > 0 { // or it has not used its stream
		h.worked = b.stream.Worked()
	}
	switch {
	case !failed:
	case b.ops[0].queued < h.failedAt && took >= h.grace/2:
		h.grace = max(h.grace/2, leastGrace)
	case took >= p.holdOf(b.write)/2:
		h.failedAt, h.grace = p.now, firstGrace
	}
	switch {
	case took < stallTime:
	case b.stalled(took):
		h.stalledAt = p.now
	default: // work uses up no hold of the commands behind it
		for o := range p.ops.Iter() {
			o.deadline = min(o.deadline+took, p.now+p.holdOf(o.write))
		}
	}
}

// stalled reports whether a slow batch has waited, and was not just much work. Behind much work the next batch may need as long, and would fail for no fault.
func (b *batch) stalled(took time.Duration) bool {
	size := 0
	for _, o := range b.ops {
		size += len(o.body)
	}
	if size > lightBytes {
		return false
	}
	// To save and apply what the shard has worked out can take as long again.
	return b.ops[0].job != nil || took >= stallTime+2*b.stream.Worked()
}
