package cluster

import "slices"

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

// Voting returns the members that vote in either half.
func (c *Config) Voting() MemberSet {
	return c.Select(func(m *Member) bool { return m.Role != Learner })
}

// QuorumDespiteOne reports whether two sets together can elect a leader in the
// end, once the doubtful have waited for the absent.
func (c *Config) QuorumDespiteOne(sure, doubtful MemberSet) bool {
	return c.Carries(Tally{Admitted: sure, Doubtful: doubtful, Waited: doubtful})
}

// Saves reports whether a write that is durable on a set may be acknowledged:
// in each half the set is a majority, and spans at least three pools.
func (c *Config) Saves(set MemberSet) bool {
	for _, half := range halves {
		pools := make([]PoolID, 0, MaxMembers)
		for i := range c.Members {
			if m := &c.Members[i]; set.Has(i) && m.Role&half != 0 && !m.TieBreaker && !slices.Contains(pools, m.Pool) {
				pools = append(pools, m.Pool)
			}
		}
		if len(pools) < SavePools {
			return false
		}
	}
	return c.Quorum(set)
}
