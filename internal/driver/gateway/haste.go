package gateway

import "time"

// Ordered commands take turns, and each has a hold from its turn, so that no pipeline is too long. But if each of
// several waited for a shard that is away, the client would time out and send them all again, also those that were served.
// So once one has failed after a long wait, those that were queued behind it have only the rest of their holds, counted from when they came.

// firstGrace is what such a command has in any case, so that a shard that serves can answer. It halves at each further failure.
const firstGrace, leastGrace = 250 * time.Millisecond, firstGrace / 4

// haste is a connection's last such failure.
type haste struct {
	// at is when it was, since the server started.
	at    time.Duration
	grace time.Duration
}

func (s *server) holdOf(write bool) time.Duration {
	if write {
		return s.WriteHold
	}
	return s.Hold
}

func (h haste) concerns(o *op) bool { return o.queued != 0 && o.queued <= h.at }

// noteFailure takes in that a lane's call or batch has failed a command.
func (p *pipeline) noteFailure(l *lane) {
	now := time.Since(p.server.started)
	switch took, h := now-l.sentAt, p.haste; {
	case h.concerns(l.ops[0]) && took >= h.grace/2:
		p.haste.grace = max(h.grace/2, leastGrace)
	case took >= p.server.holdOf(l.write)/2:
		p.haste = haste{now, firstGrace}
	}
}

// within returns the router.Call's for a command.
func (p *pipeline) within(o *op, write bool, now time.Duration) time.Duration {
	switch hold := p.server.holdOf(write); {
	case p.haste.concerns(o):
		return max(hold-o.waited(now)-o.spent, p.haste.grace)
	case o.spent > 0:
		return max(hold-o.spent, firstGrace)
	}
	return 0
}
