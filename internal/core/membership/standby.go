package membership

import (
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// A standby is a learner that stays one until it is called up. To every quorum it is
// like any other learner, and it becomes a voter by the same joint step.

// AddStandby returns the configuration with a new standby, in the place of any that it has.
func AddStandby(c *cluster.Config, node cluster.NodeID, pool cluster.PoolID) cluster.Config {
	next := c.Next()
	next.Members = slices.DeleteFunc(next.Members, func(m cluster.Member) bool { return m.Standby })
	next.Members = append(next.Members, cluster.Member{ID: next.NextID, Node: node, Pool: pool, Standby: true})
	next.NextID++
	return next
}

// CallUp returns the configuration in which the standby replaces a voter, or with no voter
// named becomes one more. A standby that has caught up is swapped in at once, and the voter
// becomes the standby unless its machine is departing. Any other becomes an ordinary learner.
func CallUp(c *cluster.Config, voter cluster.ReplicaID, conditions []Condition) (next cluster.Config, ok bool) {
	in := c.Standby()
	if in < 0 {
		return next, false
	}
	next = c.Next()
	next.Members[in].Standby, next.Members[in].Replaces = false, voter
	out, _ := Target(&next, in)
	if its := conditions[in]; !its.CaughtUp || its.Leaving || out < 0 || c.Voters(cluster.Incoming) < cluster.ReplicationFactor {
		return next, true
	}
	joint := c.Next()
	swap(&joint, in, out)
	if stays := !conditions[out].Departing; stays {
		standBy(&joint, out)
	}
	if !joint.Quorum(able(conditions)) {
		return next, true
	}
	return joint, true
}

// standBy makes an outgoing voter the standby, and retires any other.
func standBy(c *cluster.Config, out int) {
	if other := c.Standby(); other >= 0 {
		c.Members[other].Retired, c.Members[other].Standby = true, false
	}
	c.Members[out].Retired, c.Members[out].Standby = false, true
}

// lastCall reports whether a standby must be promoted without the planner's order: the shard
// lacks a voter, or is about to lose one. It returns the position of that one, or -1.
func lastCall(c *cluster.Config, conditions []Condition) (expiring int, due bool) {
	expiring = firstVoter(c, conditions, func(its Condition) bool { return its.Expiring })
	return expiring, expiring >= 0 || c.Voters(cluster.Incoming) < cluster.ReplicationFactor
}
