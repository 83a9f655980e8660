package gateway

import (
	"time"

	"github.com/spotkv/spotkv/internal/redis/command"
)

// Ordered commands take turns, and each has a hold from its turn, so that no pipeline is too long. But if each of
// several waited for a shard that is away, the client would time out and send them all again, also those that were served.
// So once one has failed after a long wait, those that were queued behind it have only the rest of their holds, counted from when they came.
// The same holds behind one that was served after a stall, for as long as that can keep the client from timing out.

// firstGrace is what such a command has in any case, so that a shard that serves can answer. It halves at each further failure.
const firstGrace, leastGrace = 250 * time.Millisecond, firstGrace / 4

// stallTime is how long a call may take without leaving the next too little of a client's patience for a whole hold.
const stallTime = 400 * time.Millisecond

// haste is what shortens a connection's holds. Its times are since the server started, or zero.
type haste struct {
	// at is when the last such failure was.
	at    time.Duration
	grace time.Duration
	// slow is when a call last ended that took stallTime, and stall is the same if it was an exception.
	slow, stall time.Duration
	// writing means that a write has come since no command was unanswered. If a read then outlasted its client, that write would be sent again.
	writing bool
}

func (s *server) holdOf(write bool) time.Duration {
	if write {
		return s.WriteHold
	}
	return s.Hold
}

func (p *pipeline) holdOf(write bool) time.Duration { return p.server.holdOf(write || p.haste.writing) }

func (h haste) concerns(o *op) bool { return o.queued != 0 && o.queued <= h.at }

func (h haste) behindStall(o *op) bool { return o.queued != 0 && o.queued <= h.stall }

// noteFailure takes in that a lane's call or batch has failed a command.
func (p *pipeline) noteFailure(l *lane) {
	now := time.Since(p.server.started)
	switch took, h := now-l.sentAt, p.haste; {
	case h.concerns(l.ops[0]) && took >= h.grace/2:
		p.haste.grace = max(h.grace/2, leastGrace)
	case took >= p.holdOf(l.write)/2:
		p.haste.at, p.haste.grace = now, firstGrace
	}
}

// noteTime takes in how long a lane's call or batch took. Large ones, and those of a connection whose calls
// are often slow, are no stalls: the next may need as long, and would fail for no fault. More stalls in one pipeline do not make them often,
// but a second slow call that may have gone through a whole collection does.
func (p *pipeline) noteTime(l *lane, took time.Duration) {
	if took < stallTime {
		return
	}
	h, size, bulk := &p.haste, 0, false
	for _, o := range l.ops[:l.sent] {
		size, bulk = size+len(o.body), bulk || command.IsBulk(o.command)
	}
	exception := size <= lightBytes && (h.slow == 0 || l.sentAt-h.slow > p.server.WriteHold)
	switch h.slow = l.sentAt + took; {
	case exception:
		h.stall = h.slow
	case size > lightBytes || bulk || !h.behindStall(l.ops[0]):
		h.stall = 0
	}
}

// within returns the router.Call's for a command.
func (p *pipeline) within(o *op, write bool, now time.Duration) time.Duration {
	hold, waited := p.holdOf(write), o.waited(now)
	switch {
	case p.haste.concerns(o):
		hold = max(hold-waited-o.spent, p.haste.grace)
	case p.haste.behindStall(o) && waited < hold+firstGrace:
		hold = max(hold-waited-o.spent, firstGrace)
	case o.spent > 0:
		hold = max(hold-o.spent, firstGrace)
	}
	if p.vigil != nil {
		hold = min(hold, max(p.timeToWait(), leastRest))
	}
	if write {
		hold = p.server.beforeStop(hold, now)
	}
	if hold == p.server.holdOf(write) && write == o.write {
		return 0
	}
	return hold
}
