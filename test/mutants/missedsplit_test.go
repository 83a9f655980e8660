package mutants

import "testing"

func TestMissedSplitMutants(t *testing.T) {
	t.Parallel()
	t.Run("a child keeps no log for an absent anchor", func(t *testing.T) {
		t.Parallel()
		simulated("TestAnAnchorThatMissedASplitReturnsByBothLogs", "has not parked").
			catch(t, edit{"core/replica/split.go", "child.log.keepFrom = child.Applied()", ""})
	})
	t.Run("an unapplied split keeps the child's salvage out", func(t *testing.T) {
		t.Parallel()
		simulated("TestAChildIsSalvagedBesideAnUnappliedSplit", "is not salvaged").
			catch(t, edit{"core/node/fetch.go", "replica.SplitByOffer(q.host, order)", ""})
	})
}
