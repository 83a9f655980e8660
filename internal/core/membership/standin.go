package membership

import (
	"math/bits"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// StandIn returns the joint configuration in which the standby changes places with one of some missing voters.
// If that voter returns it is the standby, and no byte has moved.
//
// A leader takes this step unasked, so it leaves all that needs a choice to the planner: a shard with a move
// under way, and a swap that gives one zone a majority, unless the shard is down to three voters.
func StandIn(c *cluster.Config, missing cluster.MemberSet, conditions []Condition) (cluster.Config, bool) {
	in := c.Standby()
	if in < 0 || len(c.Members) != cluster.ReplicationFactor+1 {
		return cluster.Config{}, false
	}
	poolmate, sharesPool := Target(c, in)
	out := -1
	for i := range c.Members {
		possible := missing.Has(i) && i != in && (!sharesPool || i == poolmate)
		if !possible || (crowdsZone(c, conditions, in, i) && !Slim(c, conditions)) {
			continue
		}
		// An anchor is the likeliest to return, so it keeps its vote if another can give way.
		if out < 0 || conditions[out].Awaited {
			out = i
		}
	}
	if out < 0 {
		return cluster.Config{}, false
	}
	next, _ := CallUp(c, c.Members[out].ID, conditions)
	return next, next.Joint()
}

// Slim reports whether a shard would save no more writes if it lost another voter.
func Slim(c *cluster.Config, conditions []Condition) bool {
	return bits.OnesCount16(uint16(c.Voting()&able(conditions))) <= cluster.SavePools
}
