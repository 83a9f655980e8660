package gateway

import "github.com/spotkv/spotkv/internal/base/budget"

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

// connectionLimits divides the reservation for connections: a quarter for roomy ones, and the rest for all.
func connectionLimits(o *Options) (all, roomy int) {
	each := leanBytes
	if o.TLS != nil {
		each += tlsBytes
	}
	return max(o.Memory.Connections*3/4/each, 1), o.Memory.Connections / 4 / roomyBytes
}

// pressed reports whether there is no room for a new large command. Heavy clients then wait, and dropHoarders wakes.
func (s *server) pressed() bool {
	if !s.pressedAt(s.held.Load()) {
		return false
	}
	select {
	case s.shortage <- struct{}{}:
	default:
	}
	return true
}

func (s *server) pressedAt(held int64) bool {
	return !s.Memory.Commands.Admits(int(held), budget.SmallBytes+1)
}

// finishes reports whether there is room for what is already under way: a command that is partly
// read, or a reply. Large ones may go on to three quarters of the reservation.
func (s *server) finishes(bytes int) bool {
	held := int(s.held.Load())
	return (s.Memory.Commands*3/2).Admits(held, bytes) && held < int(s.Memory.Commands)
}

// slim lets go of what a deep pipeline has left behind in a lean connection.
func (p *pipeline) slim() {
	if p.lean && p.ops.Len() == 0 && len(p.lanes) == 0 && p.deepest > leanOps {
		p.lanes, p.ready, p.calls, p.spareOps, p.spareLanes, p.deepest = map[uint64]*lane{}, nil, nil, nil, nil, 0
		p.queue.ops, p.queue.scheduled = nil, false
	}
}
