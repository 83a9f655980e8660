package replica

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/invariant"
)

// lacksSpace reports whether the shard must not grow.
func (l *leader) lacksSpace() bool {
	return l.heldBackBy(func(m *cluster.Machine) bool { return m.Full })
}

// heldBackBy reports whether the shard must spare machines that are short of space. One member is enough,
// since left behind it could never catch up: the deletes come after the growth. Where the others have room, the planner drops it.
// A member that is ailing too stores nothing anyway, and is being replaced.
// A full standby is dropped instead.
func (l *leader) heldBackBy(short func(*cluster.Machine) bool) bool {
	full := l.members(func(f *follower) bool {
		return f.Present() && short(&f.Peer.Machine) && !l.config().Member(f.ID).Standby
	})
	if full == 0 {
		return false
	}
	storing := l.members(func(f *follower) bool { return f.Present() && !f.Peer.Ailing })
	return full&storing != 0 || !l.config().Saves(storing)
}

func isRetired(m *cluster.Member) bool { return m.Retired }

// needsRetired reports whether a former voter must keep its rows. Two of three voters commit the change
// that drops a fourth, so until the third has it too, a write that the fourth saved may lack its third copy.
func (l *leader) needsRetired(i int) bool {
	c, f := l.config(), &l.replication.Followers[i]
	return c.Members[i].Retired && c.Voters(cluster.Incoming) == cluster.SavePools && f.Present() && !f.Peer.Departing() &&
		!c.Saves(l.members(func(f *follower) bool { return f.Match >= max(l.configIndex, l.first) && !f.Admission.Pending() }))
}

// absentAfter keeps a voter's restart or brief pause from making an ailing one needed.
const absentAfter = 5 * time.Second

// NeedsAiling reports whether this machine votes in a shard that can save a write with its ailing voters, and none without.
func (h *Host) NeedsAiling() bool {
	return slices.ContainsFunc(h.ordered, func(r *Replica) bool {
		c := &r.state.Config
		there := c.Select(func(m *cluster.Member) bool {
			p := h.Roster.Get(m.Node)
			return p != nil && (!p.Silent() || h.now-p.SilentSince < absentAfter)
		})
		without := c.Select(func(m *cluster.Member) bool {
			p := h.Roster.Get(m.Node)
			return p != nil && p.Ailing
		})
		return slices.Contains(c.VoterNodes(), h.self().ID) && c.Saves(there) && !c.Saves(there&^without)
	})
}

// sizes is the stored bytes in all of a node's replicas, and in the largest. Entries keep it
// up while it is known, since it is wanted often and a visit to every replica is slow.
type sizes struct {
	sum int64
	// largest only rises, until a round of upkeep has found largestInRound.
	largest, largestInRound int64
	known                   bool
}

// change takes in a replica's new size.
func (s *sizes) change(from, to int64) {
	s.sum += to - from
	s.largest = max(s.largest, to)
	s.largestInRound = max(s.largestInRound, to)
}

// Sizes returns the bytes in all replicas, and no less than those in the largest.
func (h *Host) Sizes() (sum, largest int64) {
	if h.sizes.known && !invariant.Costly {
		return h.sizes.sum, h.sizes.largest
	}
	counted := sizes{known: true}
	for _, r := range h.ordered {
		counted.change(0, r.StoredBytes())
	}
	if !h.sizes.known {
		h.sizes = counted
	}
	invariant.Check(h.sizes.sum == counted.sum && h.sizes.largest >= counted.largest, "the host knows its replicas' sizes")
	return h.sizes.sum, h.sizes.largest
}

// Unstored is about the space that checkpoints will take for the rows that are only in the log so far.
func (h *Host) Unstored() int64 { return int64(h.checkpoints.backlog()) }

// CheckpointSoon has changed rows written without waiting for the log to grow.
// The disk frees a deleted row's space only after that.
func (h *Host) CheckpointSoon() {
	for _, r := range h.ordered {
		if r.serving.Changed() {
			h.checkpoints.bytes = max(h.checkpoints.bytes, h.Memory.Checkpoint)
			return
		}
	}
}
