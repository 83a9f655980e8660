package detsim

import (
	"testing"
	"time"

	"github.com/spotkv/spotkv/internal/base/wire"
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
