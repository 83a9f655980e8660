package mutants

import "testing"

func TestStopMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"replaced machines are awaited": {simulated("TestAPowerLossWaitsForNoMachineThatWasReplaced", "waits for replaced machines"),
			edit{"core/node/replaced.go", "!p.Departing() && !slices.Contains(s.replaced, p.ID)", "!p.Departing()"}},
		"wiped machines are awaited": {simulated("TestAPowerLossWaitsForNoNodeWhoseAddressHasAnother", "waits for replaced machines"),
			edit{"core/node/replaced.go", "(s.addressTaken(p) || ", "(false || "}},
		"the smaller side of a cut writes the other off": {catcher{"core/node", "^TestOnlyAPlannerThatHearsMostOfItsCellSpeaksForIt$", "speaks for the cell: true"},
			edit{"core/node/replaced.go", " && s.margin(s.answers) > 0", ""}},
		"a reboot waits for the time of drained machines": {simulated("TestARebootWithNoTimeDaemonDoesNotWaitForDrainedMachines", "cannot tell the time"),
			edit{"core/node/replaced.go", "return !p.Departing() || s.sharesShardWith(p)", "return true"}},
		"a stop in turn names only those that still run": {simulated("TestAStopInTurnOutlastsAZone", "stays down"),
			edit{"core/node/stopwitnesses.go", "stopped := p.Stopping() &&", "stopped := false &&"}},
		"a reboot after a shutdown of five needs three grants": {simulated("TestTermFourOfFiveCannotTellARebootFromTwoRevertedDisks", ""),
			edit{"core/node/inquiry.go", "return len(s.granted) >= needed &&", "return len(s.granted) >= 3 &&"}},
		"a stop names witnesses that have just died": {simulated("TestAStopNamesNoWitnessThatHasJustDied", "stayed down"),
			edit{"core/node/health.go", "n.roster.CheckQuiet(0)", "_ = 0"}},
		"a silent voter is dropped without a muster": {simulated("TestNoSilentVoterIsDroppedWithoutAMuster", "its majority"),
			edit{"core/replica/muster.go", " || in < out", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
