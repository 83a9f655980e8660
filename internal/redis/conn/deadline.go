package conn

import (
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// A command's deadline is its hold from when its session took it. But ordered commands take turns, and no pipeline may be too long.
// So while those ahead of it are being served at their usual pace, it has a whole hold from its turn. Behind one that has
// failed after a long wait it keeps to its own deadline, or the client would time out and send them all again, also those
// that were served. So it does behind one that was served after a stall, for as long as that can keep the client from timing out.

// firstGrace is what such a command has in any case, so that a shard that serves can answer. It halves at each further failure.
const firstGrace, leastGrace = 250 * time.Millisecond, firstGrace / 4

// stallTime is how long a call may take without leaving the next too little of a client's patience for a whole hold.
const stallTime = 400 * time.Millisecond

// haste is what shortens a connection's holds. Its times may be zero.
type haste struct {
	// at is when the last such failure was.
	at    time.Duration
	grace time.Duration
	// slow is when a call last ended that took stallTime, and stall is the same if it was an exception.
	slow, stall time.Duration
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

func (h haste) concerns(o *op) bool { return o.queued < h.at }

func (h haste) behindStall(o *op) bool { return o.queued < h.stall }

// noteFailure takes in that a lane's call or batch has failed a command.
func (p *pipeline) noteFailure(l *lane) {
	switch took, h := p.now-l.sentAt, p.haste; {
	case h.concerns(l.ops[0]) && took >= h.grace/2:
		p.haste.grace = max(h.grace/2, leastGrace)
	case took >= p.holdOf(l.write)/2:
		p.haste.at, p.haste.grace = p.now, firstGrace
	}
}

// noteTime takes in how long a lane's call or batch took. A slow call is a stall, unless it is large, or it follows another slow call and
// may have gone through a whole collection. The next call may then need as long, and would fail for no fault.
func (p *pipeline) noteTime(l *lane, took time.Duration) {
	if took < stallTime {
		return
	}
	h, size, bulk := &p.haste, 0, false
	for _, o := range l.ops[:l.sent] {
		size, bulk = size+len(o.body), bulk || command.IsBulk(o.command)
	}
	followsSlow := h.slow != 0 && l.sentAt-h.slow <= p.shared.WriteHold
	h.slow = l.sentAt + took
	h.stall = h.slow
	if size > lightBytes || (bulk && followsSlow) {
		h.stall = 0
	}
}

// deadline returns when a command is to be answered, if it is sent now in a call that may write.
func (p *pipeline) deadline(o *op, write bool) time.Duration {
	hold := p.holdOf(write)
	own, at := o.queued+hold, p.now+hold
	switch {
	case p.waits(o):
		at = min(at, p.now+max(p.timeToWait(), leastRest))
	case o.patient:
	case p.haste.concerns(o):
		at = max(own, p.now+p.haste.grace)
	case o.fenced, p.haste.behindStall(o) && p.now < own+firstGrace:
		at = max(own, p.now+firstGrace)
	case o.strayed:
		at = max(o.firstSent+hold, p.now+firstGrace)
	}
	// UNKNOWN must not come before a write's deadline, also from a gateway that stops.
	if stop := time.Duration(p.shared.failsAt.Load()); stop != 0 && write {
		at = min(at, max(stop-firstGrace, p.now+time.Millisecond))
	}
	return at
}

// waited returns the router.Call's for a command.
func (p *pipeline) waited(o *op) time.Duration {
	if o.lone || p.waits(o) {
		return 0
	}
	return p.now - o.queued
}
