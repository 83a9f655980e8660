package mutants

import "testing"

func planned(test, prints string) catcher { return catcher{"core/planner", "^" + test + "$", prints} }

// These bugs keep a rescue from a machine or from room that could have served it, or make that room at too high a price.
var horizonMutants = []struct {
	name     string
	caughtBy catcher
	edit     edit
}{
	{"a machine that leaves later is barred", planned("TestMachinesThatLeaveLaterTakeARescue", "lost majorities is"),
		edit{"core/planner/destination.go", "m.cond == leaving && !s.prolongedBy(m, s.replacedBy(m))", "m.cond == leaving"}},
	{"a copy that leaves later is never promoted", planned("TestMachinesThatLeaveLaterTakeARescue", "lost majorities is"),
		edit{"core/membership/next.go", "outlasts := out >= 0 &&", "outlasts := false &&"}},
	{"a copy replaces the voter that it names", planned("TestACopyReplacesTheVoterThatGoesFirst", "over"),
		edit{"core/membership/next.go", "(its.Departing && conditions[named].Departing)", "false"}},
	{"a rescue waits for links that are late", planned("TestARescueDoesNotWaitForLinksThatWouldBeLate", "time parked is"),
		edit{"core/planner/destination.go", "closed * truth(misses)", "0 * truth(misses)"}},
	{"spare copies keep their room", planned("TestSpareCopiesGiveUpTheirRoomToARescue", "time parked is"),
		edit{"core/planner/room.go", "if m.wanted > 0 {", "if false {"}},
	{"repairs fill a disk", planned("TestRepairsLeaveRoomForWrites", "share of a disk in use is"),
		edit{"core/planner/destination.go", "{3: crampedFill, crampedFill, routineFill}", "{5: routineFill}"}},
	{"a full fleet gives up copies", planned("TestAMachineOverItsSpaceGivesUpVotersOnlyIfTheOthersHaveRoom", "gave up copies"),
		edit{"core/planner/room.go", " && m.takes(0, routineFill)", ""}},
	{"a third voter is dropped", story("spare_voters_are_dropped", "members [1 2]"),
		edit{"core/membership/drop.go", ".Voters >= cluster.SavePools", ".Voters >= cluster.SavePools-1"}},
	{"a dropped voter deletes a write's third copy", story("dropped_voter_keeps_the_third_copy", "no replica [4 5]"),
		edit{"core/membership/next.go", " || conditions[i].Needed", ""}},
}

func TestHorizonMutants(t *testing.T) {
	t.Parallel()
	for _, m := range horizonMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
