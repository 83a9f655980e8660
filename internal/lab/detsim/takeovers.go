package detsim

import (
	"math"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
)

// Gateways take leaders over under every fault that keeps a call waiting. They choose their moment and their heir with
// care, but no promise may rest on that. So some seeds also urge any replica at any moment, with no roll.

const (
	urgedByGateway = "hazard: a waiting call ends its leader's term"
	urgedInChange  = "hazard: a voter is urged to lead while its shard's members change"
	urgedInDoubt   = "hazard: a voter that is not admitted is urged to lead"

	strayUrgeShare = 0.3
)

// keepUrging sends stray urges until the faults stop.
func (w *world) keepUrging() {
	defer w.drawFrom(w.streamOf("stray urges")).end()
	if !w.chance(strayUrgeShare) {
		return
	}
	gap := pick(w, 50*time.Millisecond, 500*time.Millisecond)
	var urge func()
	urge = func() {
		if w.nemesis.faults != nil {
			w.urgeAnyone()
			w.after(w.between(0, 2*gap), urge)
		}
	}
	w.after(0, urge)
}

// urgeAnyone urges some replica to end its own term, an earlier one, or one that it has not heard of.
func (w *world) urgeAnyone() {
	m := pick(w, w.running()...)
	if m == nil {
		return
	}
	shard, ok := w.shardOn(m)
	if !ok {
		return
	}
	term := max(m.replicas[shard].term+uint64(pick(w, 0, 1, 1, 1, 2)), 2) - 1
	w.note("fault: a stray urge", "%s: shard %s, term %d", m.name, shardName(shard), term)
	q := wire.Request{Shard: shard, Poll: wire.Poll{Want: wire.WantPresence}, EndsTerm: term, Deadline: math.MaxInt64}
	w.operator.sendFrame(m, &wire.Frame{Requests: []wire.Request{q}})
}

// witnessUrge looks at an urge that a machine is about to receive.
func (w *world) witnessUrge(stray bool, m *machine, q *wire.Request) {
	s := m.replicas[q.Shard]
	if s == nil || s.term > q.EndsTerm {
		return
	}
	w.reachedIf(!stray && w.leader(q.Shard) != nil, urgedByGateway)
	w.reachedIf(w.ledger(q.Shard).newest().Joint(), urgedInChange)
	w.reachedIf(s.replica.Doubtful(), urgedInDoubt)
}
