package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/eval"
	"github.com/spotkv/spotkv/internal/base/invariant"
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

// lacksSpace reports whether the shard must not grow.
func (l *leader) lacksSpace() bool {
	return l.heldBackBy(func(m *cluster.Machine) bool { return m.Full })
}

// heldBackBy reports whether the shard must spare machines that are short of space. One member is enough,
// since left behind it could never catch up: the deletes come after the growth.
// A member that is ailing too stores nothing anyway, and is being replaced.
// A full standby is dropped instead.
func (l *leader) heldBackBy(short func(*cluster.Machine) bool) bool {
	full := l.members(func(f *follower) bool {
		return f.present() && short(&f.peer.Machine) && !l.config().Member(f.id).Standby
	})
	if full == 0 {
		return false
	}
	storing := l.members(func(f *follower) bool { return f.present() && !f.peer.Ailing })
	return full&storing != 0 || !l.config().Saves(storing)
}

// absentAfter keeps a voter's restart or brief pause from making an ailing one needed.
const absentAfter = 5 * time.Second

// Needs reports whether this machine votes in a shard that can save a write with its impaired voters, and none without.
func (h *Host) Needs(impaired func(*cluster.Machine) bool) bool {
	return slices.ContainsFunc(h.ordered, func(r *Replica) bool {
		c := &r.state.Config
		there := c.Select(func(m *cluster.Member) bool {
			p := h.Roster.Get(m.Node)
			return p != nil && (!p.Silent() || h.now-p.SilentSince < absentAfter)
		})
		without := c.Select(func(m *cluster.Member) bool {
			p := h.Roster.Get(m.Node)
			return p != nil && impaired(&p.Machine)
		})
		return slices.Contains(c.VoterNodes(), h.self().ID) && c.Saves(there) && !c.Saves(there&^without)
	})
}

// sizes is the bytes in all of a node's replicas, and in the largest. Entries keep it
// up while it is known, since it is wanted often and a visit to every replica is slow.
type sizes struct {
	sum, largest int64
	known        bool
}

// change takes in a replica's new size.
func (s *sizes) change(from, to int64) {
	s.known = s.known && (from < s.largest || to >= from)
	s.sum, s.largest = s.sum+to-from, max(s.largest, to)
}

// Sizes returns the bytes in all replicas, and in the largest.
func (h *Host) Sizes() (sum, largest int64) {
	if !h.sizes.known || invariant.Costly {
		counted := sizes{known: true}
		for _, r := range h.ordered {
			counted.change(0, r.state.Ledger.Bytes)
		}
		invariant.Check(!h.sizes.known || h.sizes == counted, "the host knows its replicas' sizes")
		h.sizes = counted
	}
	return h.sizes.sum, h.sizes.largest
}

// Unstored is about the space that checkpoints will take for the rows that are only in the log so far.
func (h *Host) Unstored() int64 { return int64(h.checkpoints.backlog()) }

// CheckpointSoon has changed rows written without waiting for the log to grow.
// The disk frees a deleted row's space only after that.
func (h *Host) CheckpointSoon() {
	for _, r := range h.ordered {
		if r.recent.Top != nil {
			h.checkpoints.bytes = max(h.checkpoints.bytes, h.Memory.Checkpoint)
			return
		}
	}
}

// offerAwaitsSweep reports whether the sweep's debt would refuse an offered write that adds as many bytes
// as its body has. To ask for the body would have it cross the link for each refusal.
func (l *leader) offerAwaitsSweep(q *request) bool {
	return q.Offer > 0 && !l.debtLimit(false).Admits(int(l.sweep.debt), q.Offer)
}

// refusesGrowth takes back a write that was just evaluated, if there is no space for it,
// or if the sweep must first catch up.
func (l *leader) refusesGrowth(q *request, call *eval.Call) bool {
	if call.AddedBytes <= 0 && !overwrites(&call.Effects) {
		return false
	}
	full, status := l.lacksSpace(), wire.Full
	switch {
	case full && grows(&call.Effects):
	case full && overwrites(&call.Effects) && l.heldBackBy((*cluster.Machine).Choked):
	case call.AddedBytes > 0 && !l.debtLimit(full).Admits(int(l.sweep.debt), int(call.AddedBytes)):
		status = wire.Busy
		l.r.host.sweepSoon()
	default:
		return false
	}
	call.Tx.Rollback(0)
	l.r.refuse(q, status)
	return true
}
