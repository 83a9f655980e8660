package mutants

import "testing"

func TestMissedSplitMutants(t *testing.T) {
	t.Parallel()
	t.Run("a child keeps no log for an absent anchor", func(t *testing.T) {
		t.Parallel()
		simulated("TestAnAnchorThatMissedASplitReturnsByBothLogs", "has not parked").
			catch(t, edit{"core/replica/split.go", "child.log.keepFrom = child.Applied()", ""})
	})
	t.Run("a bad block costs the upper half", func(t *testing.T) {
		t.Parallel()
		simulated("TestARecoveryLosesOnlyTheKeysOfABadBlock", "has not named").
			catch(t, edit{"core/replica/hollow.go", "if !exact && !h.keepsRemnants() {", "if !exact {"})
	})
	t.Run("a remnant keeps its old totals", func(t *testing.T) {
		t.Parallel()
		simulated("TestARecoveryLosesOnlyTheKeysOfABadBlock", "miscounts its bytes").
			catch(t, edit{"core/replica/serve/recovering.go", "call.AddedBytes -= s.ledger.Bytes", "call.AddedBytes = 0"})
	})
	t.Run("an unapplied split keeps the child's salvage out", func(t *testing.T) {
		t.Parallel()
		simulated("TestAChildIsSalvagedBesideAnUnappliedSplit", "is not salvaged").
			catch(t, edit{"core/node/fetch.go", "replica.SplitByOffer(q.host, order)", ""})
	})
}
