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
func (d *directory) allRefused(s *shard) bool {
	fresh := d.fleet.now.Mono-s.refusals.last <= refusalMemory
	for i, id := range s.voters {
		if p := d.fleet.byID[id]; p != nil && d.fleet.answers(p) && (!fresh || !s.refusals.by.Has(i)) {
			return false
		}
	}
	return true
}

// conclusive reports whether an obstacle is more than one voter's ignorance, or than a route from before a recovery.
func (d *directory) conclusive(id cluster.ShardID, why obstacle) bool {
	s := d.shards[id]
	if why.leaderless() && s.unchecked && d.cellOf(id).missed <= 1 {
		return false
	}
	return (why != noLeader && why != silentLeader) || d.allRefused(s)
}
