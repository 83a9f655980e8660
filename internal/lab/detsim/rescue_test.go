package detsim

import (
	"fmt"
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
	"github.com/spotkv/spotkv/internal/core/node"
)

// A copy that was begun for one replica is of no use to the next on the same machine.
func TestALearnerThatIsAddedAgainDoesNotWaitForTheOldCopy(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 1, func(w *world) {
		w.setup.onDemand = 0
		w.foundAndSettle()
		w.setup.copyTime = time.Minute
		spare := w.machinesWhere(func(m *machine) bool { return len(m.replicas) == 0 })[0]
		w.doom(w.voters(0)[0], 2*time.Minute)
		w.pass(5 * time.Second)
		first := w.ledger(0).newest().On(spare.id).ID
		w.setup.copyTime = 100 * time.Millisecond
		w.dropLearner(spare)
		w.pass(50 * time.Millisecond)
		w.deliverOrder(w.leader(0), &wire.Order{Action: wire.AddReplica, Node: spare.id})
		if !w.await(3*time.Second, func() bool { return spare.replicas[0] != nil && spare.replicas[0].replica.ID() > first }) {
			t.Errorf("%s still has no copy: %s", spare.name, configText(w.ledger(0).newest()))
		}
	})
}

// The copy to the machine that leaves later ends in time. One to a machine that joins halfway does not.
func TestARescueIsNotGivenUpForALaterCopy(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 6, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.profile, w.setup.clients, w.setup.copyTime = 0, scripted, 0, 20*time.Millisecond
		w.foundAndSettle()
		w.startTraffic()
		w.loadBallast()
		w.setup.copyRate = shardBytes / 20
		w.doom(w.machinesWhere(func(m *machine) bool { return len(m.replicas) == 0 })[0], 2*time.Minute)
		w.pass(time.Second)
		for _, m := range w.voters(0)[:3] {
			w.doom(m, 30*time.Second)
		}
		w.pass(12 * time.Second)
		w.addMachine(spotMachine(6))
		if w.pass(17 * time.Second); w.reached["state: parked"] > 0 {
			t.Errorf("the shard has parked: %s", configText(w.ledger(0).newest()))
		}
	})
}

// A machine is full for a moment, and gives up a voter. The copy that it then gets is not the one that was to go.
func TestASpareCopyIsGivenUpOnce(t *testing.T) {
	t.Parallel()
	inFleet(t, 1, 5, 1, 1, func(w *world) {
		w.setup.onDemand, w.setup.pools, w.setup.copyTime = 0, 5, 20*time.Millisecond
		w.foundAndSettle()
		m := w.machinesWhere(func(m *machine) bool { return m != w.leader(0) })[0]
		m.health.tight = true
		if !w.await(10*time.Second, func() bool { return len(m.replicas) == 0 }) {
			t.Fatal("the full machine keeps its voter")
		}
		m.health.tight, w.nemesis.installs = false, map[placement]int{}
		if w.pass(5 * time.Second); w.nemesis.installs[placement{m, 0}] != 1 {
			t.Errorf("it was sent %d copies", w.nemesis.installs[placement{m, 0}])
		}
	})
}

// A seed has too few shards for a wrong order of copies to cost more than the bound's slack.
func TestMixedDeadlinesAmongManyShards(t *testing.T) {
	for seed := uint64(1); seed <= seeds(8); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			inFleet(t, seed, 8, 1, 100, func(w *world) {
				w.setup.onDemand, w.setup.pools, w.setup.profile, w.setup.clients, w.setup.copyTime = 0, 8, siege, 0, 20*time.Millisecond
				w.foundAndSettle()
				w.startTraffic()
				w.loadBallast()
				(&siegeScript{world: w, delay: time.Hour}).takeSoonAndLater(3, node.LongestNotice)
				if w.pass(shortNotice + time.Second); w.reached[rescueOwed] == 0 {
					t.Skip("a replica has moved since the links were chosen, and the bound finds no way")
				}
			})
		})
	}
}
