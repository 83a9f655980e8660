package membership

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Drop returns the configuration without a member. A voter is retired by a joint step, and only if three others
// are caught up and staying: each is in a pool of its own, so the shard goes on saving writes.
// For another shard's first copy two of those may be leaving, as long as they are not about to.
func Drop(c *cluster.Config, id cluster.ReplicaID, forFirst bool, conditions []Condition) (next cluster.Config, ok bool) {
	out := slices.IndexFunc(c.Members, func(m cluster.Member) bool { return m.ID == id })
	if out < 0 || conditions[out].Needed {
		return next, false
	}
	next = c.Next()
	if c.Members[out].Role == cluster.Learner {
		next.Members = slices.Delete(next.Members, out, out+1)
		return next, true
	}
	next.Members[out].Role, next.Members[out].Retired = cluster.Outgoing, true
	var staying, holding cluster.MemberSet
	for i, its := range conditions {
		if its.CaughtUp && !its.Leaving {
			staying = staying.With(i)
		}
		if its.CaughtUp && !its.Expiring && its.Horizon > cluster.Past {
			holding = holding.With(i)
		}
	}
	if forFirst {
		return next, CountSafe(&next, staying).Voters > 0 && cluster.SavePools <= CountSafe(&next, holding).Voters
	}
	return next, CountSafe(&next, staying).Voters >= cluster.SavePools
}
