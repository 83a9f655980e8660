package mutants

import "testing"

func TestCopyMutants(t *testing.T) {
	t.Parallel()
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"every disk has the same seal": {simulated("TestACellOfCopiesServesNothing", ""),
			edit{"core/replica/seal.go", "return a.Nonce != 0 && sealOf(a.Nonce) != seal", "return false"}},
		"copies and reverted disks are tolerated apart": {simulated("TestCopiesAndRevertedDisksTogetherRollNothingBack", "a copy has elected a leader"),
			edit{"base/cluster/tally.go", "copies > 0 {", "copies > all {"}},
		"an interrupted fetch takes any source": {simulated("TestTheOnlyNewCopyGoesOnAfterARestart", "the shard is lost"),
			edit{"core/node/resume.go", "if bytes == 0 || !f.resumable() {", "if bytes >= 0 || !f.resumable() {"}},
		"half of the voters may be copies": {catcher{"base/cluster", "^TestCopiesAndTheirOriginalsNeverBothCarry$", "both carry"},
			edit{"base/cluster/tally.go", "t.Admitted | t.Doubtful&^t.Copies", "t.Admitted | t.Doubtful"}},
		"each voter judges its own disk": {simulated("TestADiskThatACopyHasReplacedIsNoOriginal", "a copy has elected"),
			edit{"core/replica/seal.go", "if other && s&cluster.Vouched == 0 {", "if other && s&cluster.Vouched == 0 && id == v.r.ID() {"}},
		"the operator's word counts for nothing": {simulated("TestACellOfCopiesNeedsTheOperatorsWordOnce", "cannot be raised"),
			edit{"core/replica/doubt.go", "s |= cluster.Vouched", "s |= 0"}},
		"a copy claims its original's stop": {simulated("TestACopyLeavesAStopToItsOriginal", "has spent"),
			edit{"core/node/inquiry.go", "if !s.host.AdmittedHere() {", "if false {"}},
		"a copy resumes on its original's mark": {simulated("TestACopyIsNotResumedByItsOriginalsMark", "has resumed"),
			edit{"core/replica/resume.go", " || sealOf(nonce) != h.Seal", ""}},
		"a copy grants claims": {simulated("TestACopyIsNoWitness", "have vouched"),
			edit{"core/node/node.go", "if !n.inquiry.onCopy() {", "if true {"}},
		"an empty clone grants claims": {simulated("TestClonesDoNotResumeOnTheWordOfEmptyClones", "a clone has elected"),
			edit{"core/node/node.go", "if !n.inquiry.onCopy() {", "if !n.host.Copied() {"}},
		"a copy's progress is held against its original": {simulated("TestACopysProgressIsNotHeldAgainstItsOriginal", "cannot be raised"),
			edit{"core/node/inquiry.go", "s.oldDisk || s.roster.Self().Copy() || s.unproved()", "s.oldDisk"}},
		"a discarded original's progress is held against its copy": {simulated("TestADiskThatNoShardAdmitsClaimsNoProgress", "held against"),
			edit{"core/node/inquiry.go", " || s.unproved()})", "})"}},
		"a restart in place needs no more machines than after a crash": {simulated("TestThreeVotersThatRestartAloneAfterSIGUSR1RollNothingBack", "has rolled back"),
			edit{"core/node/stopwitnesses.go", "return witnesses + 2 - needed", "return 2"}},
		"twins compare no admissions": {simulated("TestADiscardedOriginalGivesWayWithoutAMajority", "run as one node"),
			edit{"core/node/twin.go", "a.Token > own.Token", "false"}},
		"a clone's own facts identify it": {simulated("TestFactsThatOnlyACloneHasRecordedProveNothing", "a clone has elected"),
			edit{"core/node/inquiry.go", "last.Identified() && ", ""}},
		"a new address raises no doubt": {simulated("TestClonesThatNothingTellsApartRollNoWriteBack", "a clone has elected"),
			edit{"core/node/inquiry.go", "last.Addr != s.Self().Addr && ", "false && "}},
		"a clone forgets its new address at a restart": {simulated("TestClonesThatNothingTellsApartRollNoWriteBack", "a clone has elected"),
			edit{"core/node/inquiry.go", "return last.Readdressed() || ", "return "}},
		"only the planner halts a shard": {catcher{"core/replica", "^TestAReplicaHaltsOnceAMemberShows", "it halts: false"},
			edit{"core/replica/kinship.go", "k.haltedUntil = r.now() + ledWithin", "k.haltedUntil = r.now()"}},
		"an original gives way to a copy": {simulated("TestACopyOfAWholeCellGivesWayOnContact", "has given way"),
			edit{"core/node/twin.go", "case r.twin.MereCopy() && ", "case false && "}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
