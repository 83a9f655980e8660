package serve

import (
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/replica/txns"
)

// cost is what a write takes. Until it has been evaluated, its body stands in for that.
type cost struct {
	// logged is the bytes that it adds to the log, and added to its shard. Kept stay in memory until its gateway is done with it.
	logged, added, kept int
	// effects is nil until it has been evaluated.
	effects *eval.Effects
}

// An offered write counts as adding its whole body. To ask for that would have it cross the link for each refusal.
func estimate(q *request) cost { return cost{logged: q.size(), added: q.Offer} }

func costOf(call *eval.Call, reply []byte) cost {
	logged, kept := len(reply), len(reply)
	if p := call.Prepared; p != nil {
		logged, kept = txns.LoggedBytes(p.Locks, p.Commit), txns.HeldBytes(p.Locks, p.Commit)
	}
	return cost{logged: call.Tx.Size() + logged, added: int(call.AddedBytes), kept: kept, effects: &call.Effects}
}

// verdict is what becomes of a write, for what it costs.
type verdict uint8

const (
	admitted verdict = iota
	// awaitTurn has it wait for the node's backlogs, and awaitMember for a member that is catching up.
	awaitTurn
	awaitMember
	// tooBusy passes by itself, and noSpace does not.
	tooBusy
	noSpace
)

// admit decides whether there is room for a write: on the disks, in memory and on the links. A request's is asked
// about before it is evaluated and after. With no request, the write is the leader's own, and never waits.
func (l *Leader) admit(q *request, c cost) verdict {
	f, evaluated := l.front, c.effects != nil
	full := evaluated && (c.added > 0 || overwrites(c.effects)) && l.office.Full()
	// A step that ends a transaction's locks was paid for by its prepare.
	prepaid := q != nil && q.step != nil && !q.step.Kind.Locks()
	switch {
	case q != nil && !f.takesTurn(q):
		return awaitTurn
	case q != nil && !evaluated && l.paced(len(q.Body)):
		return awaitMember
	case full && (grows(c.effects) || (overwrites(c.effects) && l.office.Choked())):
		return noSpace
	case c.added > 0 && !l.sweep.debtLimit(full).Admits(int(l.sweep.debt), c.added):
		l.sweep.reviewSoon()
		return tooBusy
	case !f.Memory.Unsaved.Admits(max(f.room.unsaved, l.office.Unapplied()), c.logged),
		!f.Memory.Backlog.Admits(f.host.Backlog(), c.logged),
		!prepaid && !l.office.HasTime(Load{Bytes: c.logged, Gathered: len(l.batch) + l.batchBytes, Prepared: l.tip.Txns.Memory()}),
		evaluated && !l.mayRemember(q, c.kept):
		return tooBusy
	}
	return admitted
}

// turnsAway reports whether a write is not admitted, and if so refuses it or has it wait.
func (l *Leader) turnsAway(q *request, c cost) bool {
	switch l.admit(q, c) {
	case admitted:
		return false
	case awaitTurn:
		l.room.join(l.front.throttle.waiting.of(q), q, throttled)
	case awaitMember:
		l.shard.hold(q)
	case tooBusy:
		l.shard.refuse(q, wire.Busy)
	case noSpace:
		l.shard.refuse(q, wire.Full)
	}
	return true
}

// takesBack is turnsAway for a write that was just evaluated.
func (l *Leader) takesBack(q *request, call *eval.Call, reply []byte) bool {
	away := l.turnsAway(q, costOf(call, reply))
	if away {
		call.Tx.Rollback(0)
	}
	return away
}

func (l *Leader) paced(bytes int) bool { return l.office.Paced(l.batchBytes + bytes) }

// Deleting a key, or giving it a lifetime, can add a few bytes before it frees any.
const (
	deletedKeyBytes = 64
	lifetimeBytes   = 8
)

// grows reports whether a write leaves its shard with more to store, once it has been swept.
func grows(e *eval.Effects) bool {
	added := e.AddedBytes - e.ExcusedBytes
	switch {
	case e.AddedKeys < 0:
		return added > -e.AddedKeys*deletedKeyBytes
	case e.AddedKeys == 0 && e.NextExpiry != 0:
		return added > lifetimeBytes
	}
	return added > 0
}

// overwrites reports whether a write stores more than it frees, other than by removing members.
// That takes space until the next merge, even if the shard does not grow.
func overwrites(e *eval.Effects) bool { return e.StoredBytes > max(e.ExcusedBytes-e.AddedBytes, 0) }
