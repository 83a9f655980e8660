package mutants

import "testing"

var parkingMutants = []struct {
	name     string
	caughtBy []catcher
	edit     edit
}{
	{"a muster counts a member that lacks old entries", []catcher{story("standby_promoted_as_it_falls_behind", "no answer yet")}, countsALaggard},
	{"the only voter that can hand a shard on is removed", []catcher{simulated("TestTheLastCopiesLeaveByAVoterThatWasReplaced", "a saved write died")},
		edit{"core/replica/reconfigure.go", " || (l.rescue.MayCarry(i) && !l.r.keeping().Lasts)", ""}},
	{"that voter is removed if its leader hears a full machine", []catcher{simulated("TestAReplacedVoterStaysThoughTheLeaderHearsAFullMachine", "a saved write died")},
		edit{"core/replica/reconfigure.go", "!l.r.keeping().Lasts", "func() bool {\nfor _, p := range l.r.host.Roster.Known() {\nif !p.Silent() && p.Horizon() >= cluster.Someday {\nreturn false\n}\n}\nreturn true\n}()"}},
	{"a learner's log waits for its second copy", []catcher{story("replay_races_a_second_copy", "blank [6]")},
		edit{"core/replica/rescue/survivors.go", "races := f.Move.Restoring() &&", "races := false &&"}},
	{"no more shards park at once when they are late", []catcher{simulated("TestSlowDisksParkMoreShardsAtOnce", "left to the last seconds")},
		edit{"core/replica/window/window.go", "*w++", "*w += 0"}},
	{"elections do not wait for slow disks", []catcher{simulated("TestSlowDisksParkMoreShardsAtOnce", "left to the last seconds")},
		edit{"core/replica/elect/campaign.go", "case e.awaitsDisks():", "case false:"}},
}

var countsALaggard = edit{"core/replica/muster.go", "f.Match < m.due", "false"}

func TestParkingMutants(t *testing.T) {
	t.Parallel()
	for _, m := range parkingMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			for _, c := range m.caughtBy {
				c.catch(t, m.edit)
			}
		})
	}
}
