package router

import (
	"slices"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// refusalMemory is the longest pause within one series of refusals.
const refusalMemory = time.Second

// refusals are the voters that have lately said that they know of no leader. Each speaks
// only for itself: it may be cut off, or no longer a member.
type refusals struct {
	by   cluster.MemberSet // positions in shard.voters
	last time.Duration
}

func (f *refusals) note(s *shard, from cluster.NodeID, now time.Duration) {
	if now-f.last > refusalMemory {
		f.by = 0
	}
	if i := slices.Index(s.voters[:], from); i >= 0 {
		f.by, f.last = f.by.With(i), now
	}
}

// allRefused reports whether no voter is left that might know the way to a leader.
func (r *Router) allRefused(s *shard) bool {
	fresh := r.now.Mono-s.refusals.last <= refusalMemory
	for i, id := range s.voters {
		if p := r.peers.byID[id]; p != nil && r.answers(p) && (!fresh || !s.refusals.by.Has(i)) {
			return false
		}
	}
	return true
}
