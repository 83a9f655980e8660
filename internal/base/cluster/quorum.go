package cluster

import (
	"math/bits"
	"slices"
)

var halves = [...]Role{Incoming, Outgoing}

// MemberSet is a set of a configuration's members, by position in Members.
type MemberSet uint16

// With returns the set with the member at position i added.
func (s MemberSet) With(i int) MemberSet { return s | 1<<i }

// Has reports whether the member at position i is in the set.
func (s MemberSet) Has(i int) bool { return s&(1<<i) != 0 }

// Select returns the members for which keep is true.
func (c *Config) Select(keep func(*Member) bool) MemberSet {
	var set MemberSet
	for i := range c.Members {
		if keep(&c.Members[i]) {
			set = set.With(i)
		}
	}
	return set
}

// count returns how many of one half's voters are in a set, and how many it has.
func (c *Config) count(set MemberSet, half Role) (in, all int) {
	for i := range c.Members {
		if c.Members[i].Role&half != 0 {
			all++
			if set.Has(i) {
				in++
			}
		}
	}
	return in, all
}

// Quorum reports whether a set holds a majority of each half.
func (c *Config) Quorum(set MemberSet) bool {
	for _, half := range halves {
		if in, all := c.count(set, half); 2*in <= all {
			return false
		}
	}
	return true
}

// Unanimous reports whether a set holds every voter.
func (c *Config) Unanimous(set MemberSet) bool {
	return c.Voting()&^set == 0
}

// Voting returns the members that vote in either half.
func (c *Config) Voting() MemberSet {
	return c.Select(func(m *Member) bool { return m.Role != Learner })
}

// QuorumDespiteOne reports whether two sets together hold a majority of each
// half even if one of the doubtful has forgotten its promises. A half that is
// present in full needs no more, since there is nobody left to ask. But a doubtful
// voter is never enough alone: its disk may be from before the shard grew again.
func (c *Config) QuorumDespiteOne(sure, doubtful MemberSet) bool {
	if voters := c.Voting(); bits.OnesCount16(uint16(voters)) == 1 {
		return sure&voters != 0
	}
	for _, half := range halves {
		trusted, all := c.count(sure, half)
		others, _ := c.count(doubtful&^sure, half)
		if trusted+others < all && 2*(trusted+max(others-1, 0)) <= all {
			return false
		}
	}
	return true
}

// Saves reports whether a write that is durable on a set may be acknowledged:
// in each half the set is a majority, and spans at least three pools.
func (c *Config) Saves(set MemberSet) bool {
	for _, half := range halves {
		pools := make([]PoolID, 0, MaxMembers)
		for i := range c.Members {
			if m := &c.Members[i]; set.Has(i) && m.Role&half != 0 && !slices.Contains(pools, m.Pool) {
				pools = append(pools, m.Pool)
			}
		}
		if len(pools) < SavePools {
			return false
		}
	}
	return c.Quorum(set)
}
