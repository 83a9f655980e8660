package serve

import (
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/wire"
)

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

// offerAwaitsSweep reports whether the sweep's debt would refuse an offered write that adds as many bytes
// as its body has. To ask for the body would have it cross the link for each refusal.
func (l *Leader) offerAwaitsSweep(q *request) bool {
	return q.Offer > 0 && !l.debtLimit(false).Admits(int(l.sweep.debt), q.Offer)
}

// refusesGrowth takes back a write that was just evaluated, if there is no space for it,
// or if the sweep must first catch up.
func (l *Leader) refusesGrowth(q *request, call *eval.Call) bool {
	if call.AddedBytes <= 0 && !overwrites(&call.Effects) {
		return false
	}
	full, status := l.office.Full(), wire.Full
	switch {
	case full && grows(&call.Effects):
	case full && overwrites(&call.Effects) && l.office.Choked():
	case call.AddedBytes > 0 && !l.debtLimit(full).Admits(int(l.sweep.debt), int(call.AddedBytes)):
		status = wire.Busy
		l.front.sweepSoon()
	default:
		return false
	}
	call.Tx.Rollback(0)
	l.shard.refuse(q, status)
	return true
}
