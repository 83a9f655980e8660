package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/cluster"
	"github.com/spotkv/spotkv/internal/base/wire"
)

// Each first order to add a member is lost. One zone has three pools, so the next best machine may crowd it.
func TestAMachineThatMissedAnOrderIsNotShunnedForEver(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 7, 1, 16, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.standbys, w.setup.copyTime = 0, 7, true, 100*time.Millisecond
		w.foundAndSettle()
		type step struct {
			shard   cluster.ShardID
			version uint64
		}
		ordered := map[step]bool{}
		w.network.lose = func(c wire.Control) bool {
			order, ok := c.(*wire.Order)
			if !ok || order.Action != wire.AddReplica || ordered[step{order.Shard, order.Version}] {
				return false
			}
			ordered[step{order.Shard, order.Version}] = true
			return true
		}
		w.addCell(0)
		w.await(time.Minute, w.grown)
		w.awaitHomes()
	})
}
