package mutants

import "testing"

func TestPlacementMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"an anchor that was away is dropped": {planned("TestAnAnchorThatRestartsCostsNoCopy", "copies ordered is"),
			edit{"core/planner/assess.go", " && !s.anchors(i)", ""}},
		"a new cell has no anchors": {simulated("TestEveryShardParksOnItsAnchor", "lose their majority"),
			edit{"core/planner/anchors.go", "anchorCeiling = 8", "anchorCeiling = 0"}},
		"salvage orders flood a voter": {simulated("TestSalvagesDoNotJamTheLastVoter", "lose their majority"),
			edit{"core/replica/salvage.go", "voterOrderGap = 30", "voterOrderGap = 0"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
