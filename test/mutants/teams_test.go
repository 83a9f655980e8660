package mutants

import "testing"

func TestPlacementMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"an anchor that was away is dropped": {planned("TestAnAnchorThatRestartsCostsNoCopy", "shards without an anchor is"),
			edit{"core/planner/assess.go", " && !s.anchors(i)", ""}},
		"an anchor is not waited for": {planned("TestAnAnchorIsAwaitedButNotForEver", "copies ordered is"),
			edit{"core/planner/anchors.go", "s.behindSince) < longestWait", "s.behindSince) < 0"}},
		"a copy retires an absent anchor": {simulated("TestAnAnchorReturnsByTheLog", "has not parked on its anchor"),
			edit{"core/membership/next.go", "if anchor >= 0 {", "if anchor >= cluster.MaxMembers {"}},
		"no log is kept for an anchor": {simulated("TestAnAnchorReturnsByTheLog", "has not parked on its anchor"),
			edit{"core/replica/replication/anchor.go", "if from < log.Prev ||", "if from > 0 ||"}},
		"log is kept only for anchors": {simulated("TestAMachineThatRebootsReturnsByTheLog", "a reboot cost snapshots"),
			edit{"core/replica/replication/anchor.go", "|| !l.expectedBack(f) {", "|| !l.IsAnchor(f) {"}},
		"a new cell has no anchors": {simulated("TestEveryShardParksOnItsAnchor", "lose their majority"),
			edit{"core/planner/anchors.go", "anchorCeiling = 8", "anchorCeiling = 0"}},
		"salvage orders flood a voter": {simulated("TestSalvageOrdersToAVoterAreSpacedOut", "orders to the last voter"),
			edit{"core/replica/rescue/timeouts.go", "voterOrderGap = 30", "voterOrderGap = 0"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
