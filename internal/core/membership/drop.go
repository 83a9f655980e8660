package membership

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// Drop returns the configuration without a member. A voter is retired by a joint step, and only if three others
// are caught up and staying: each is in a pool of its own, so the shard goes on saving writes.
func Drop(c *cluster.Config, id cluster.ReplicaID, conditions []Condition) (next cluster.Config, ok bool) {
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
	var staying cluster.MemberSet
	for i, its := range conditions {
		if its.CaughtUp && !its.Leaving {
			staying = staying.With(i)
		}
	}
	return next, CountSafe(&next, staying).Voters >= cluster.SavePools
}
