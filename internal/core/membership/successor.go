package membership

import (
	"fmt"
	"slices"

	"github.com/spotkv/spotkv/internal/base/cluster"
)

// CheckSuccessor allows three steps: changing learners, entering a joint
// configuration, and leaving it.
func CheckSuccessor(old, next *cluster.Config) error {
	if next.Version != old.Version+1 || next.NextID < old.NextID {
		return fmt.Errorf("version %d does not follow %d", next.Version, old.Version)
	}
	if next.Depth != old.Depth && (next.Depth != old.Depth+1 || !slices.Equal(next.Members, old.Members)) {
		return fmt.Errorf("version %d does more than split the shard", next.Version)
	}
	role := func(c *cluster.Config, id cluster.ReplicaID) cluster.Role {
		if m := c.Member(id); m != nil {
			return m.Role
		}
		return cluster.Learner
	}
	for _, c := range []*cluster.Config{old, next} {
		for _, m := range c.Members {
			voted, stays := role(old, m.ID)&cluster.Incoming != 0, role(next, m.ID)&cluster.Outgoing != 0
			if voted != stays || old.Removed(m.ID) {
				return fmt.Errorf("replica %d changes its role in one step", m.ID)
			}
		}
	}
	if old.Joint() && (next.Joint() || len(next.Members) != len(old.Members) || next.NextID != old.NextID) {
		return fmt.Errorf("version %d does more than leave the joint configuration", next.Version)
	}
	return next.Validate()
}
