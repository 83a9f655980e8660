package mutants

import "testing"

func TestRevivalMutants(t *testing.T) {
	t.Parallel()
	const formerSelf = "TestAFormerSelfServesNoGatewayThatKnowsBetter"
	revives := func(story string) catcher { return simulated("TestOldDisksReviveNoShard/"+story, notLinearizable) }
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a lone voter that elects itself after a restart": {revives("parked_on_one"),
			edit{"base/cluster/tally.go", "half == Incoming && 2*", "all > 1 && half == Incoming && 2*"}},
		"two doubtful voters elect": {revives("parked_on_two"),
			edit{"base/cluster/tally.go", "2*toleratedOldDisks > all", "all == 1"}},
		"three doubtful voters elect": {revives("down_to_three"),
			edit{"base/cluster/tally.go", "2*toleratedOldDisks > all", "all <= 2"}},
		"a silent cell vouches for a disk": {revives("moved"),
			edit{"core/node/hearing.go", "return lead > 0", "return (lead > 0 || true)"}},
		"a silent other cell vouches for a disk": {revives("a_running_cell"),
			edit{"core/node/hearing.go", " && s.unheardCells() == nil", ""}},
		"a removed replica keeps its vote": {revives("a_running_cell"),
			edit{"core/replica/former.go", "r != nil && r.ID() == name.Replica", "r != nil && false"}},
		"witnesses on old disks are enough": {revives("a_stopped_cell"),
			edit{"core/node/witness.go", "Unproved: unproved", "Unproved: false"}},
		"every start claims as if in place": {simulated("TestAStopIsNotResumedBothInPlaceAndElsewhere", "2 starts have resumed"),
			edit{"core/replica/resume.go", "return h.wal.Marks.StoppedHere(stop)", "return true"}},
		"a leader serves a gateway that knows a later configuration": {simulated(formerSelf, ""),
			edit{"base/wire/request.go", "return q.WantedEpoch > epoch+1", "return false"}},
		"a gateway goes back to an older route": {catcher{"core/router", "TestARouteThatLeadsNowhereIsNotGivenUp", "it went back"},
			edit{"core/router/routes.go", "cluster.RecoveryBetween(route.Epoch, s.epoch) && ", ""}},
		"a gateway takes an older configuration's attestations": {catcher{"core/router", "TestNoPollIsSettledByAnEarlier", "did not go on"},
			edit{"core/router/poll.go", "Epoch.Version < s.epoch", "Epoch.Version < s.epoch && false"}},
		"no revival is listed": {simulated("TestAFormerSelfThatOutgrowsItsShardRollsNothingBack", "a gateway still goes by a former self"),
			edit{"core/replica/revival.go", "outset{unlisted: true,", "outset{unlisted: false,"}},
		"a list of revivals is cut short": {simulated("TestAFormerSelfThatRestartsOftenDoesNotBeatALeaderlessShard", "has rolled back"),
			edit{"base/cluster/history.go", "append(slices.Clip(c.Revivals), r)", "append(slices.Clip(c.Revivals[max(len(c.Revivals)-7, 0):]), r)"}},
		"a stray of another history halts nothing": {planned("TestASurvivorOfTheShardHaltsItsFormerSelf", "a stray of version 6"),
			edit{"core/planner/disputes.go", "if stray.History == nil {", "if true {"}},
		"another cell's history is taken by its version": {planned("TestHistoriesThatServeInTwoCellsAreBothHaltedAndKept", "halts"),
			edit{"core/planner/disputes.go", "if !disputed || other.cell == cell {", "if true || !disputed || other.cell == cell {"}},
		"a gateway keeps a former self's routes": {simulated("TestAFormerSelfThatOutgrowsItsShardRollsNothingBack", "still goes by a former self"),
			edit{"core/router/former.go", "if !d.anyRevival ||", "if true ||"}},
		"a revival waits for the next change": {simulated("TestAVoterThatHasServedAFormerSelfIsNotFollowed", "nothing marks a former self"),
			edit{"core/replica/revival.go", "return (r.outset.unlisted || ", "return (false || "}},
		"the end of an upgrade lists no revival": {simulated("TestTermImagesFromBeforeAnUpgradeElectAndRollNothingBack", "passes for a later stage"),
			edit{"core/replica/revival.go", "upgraded := h.opened &&", "upgraded := false &&"}},
		"twins of two histories give way": {simulated("TestTermImagesFromBeforeAnUpgradeElectAndRollNothingBack", "has given way"),
			edit{"core/node/twin.go", " && r.now.Mono >= r.partedUntil", ""}},
		"a node with a twin passes nothing by": {simulated("TestAShardLeavesItsVersionOnceItsLeaderHasATwin", "passes for a later stage"),
			edit{"core/node/twin.go", "if self.Outbid != r.passed {", "if false {"}},
		"a replica follows a twin's revival at once": {catcher{"core/replica", "^TestAnAdmittedReplicaPutsOffARevival", "follows at once"},
			edit{"core/replica/kinship.go", " || k.putsOff(r, m.Era)", ""}},
		"twins of two histories serve": {catcher{"core/node", "^TestANodeWhoseTwinIsOfAnotherHistory", "version 2 it answers: true"},
			edit{"core/node/twin.go", "return r.answered != nil || r.now.Mono < r.partedUntil", "return false"}},
		"a stray that was overtaken passes for an earlier stage": {catcher{"core/replica", "^TestAStrayThatHasAppliedPast", "passed by: false"},
			edit{"core/replica/kinship.go", "if r.kinship.overtakenBy != 0 {", "if false {"}},
		"every crash lists a revival": {simulated("TestCrashesOfAllProcessesListNoRevival", "a crash lists a revival"),
			edit{"core/replica/install.go", "r.Doubtful() || !listed", "true || !listed"}},
		"a fence ends the wait of a shard that is to be rebuilt": {simulated("TestAShardThatARecoveryWillRebuildDoesNotReturnBesideIt", "returns beside its recovery"),
			edit{"core/node/inquiry.go", "s.stop = nil; s.host.Inquiry.Unheard &&", "s.stop = nil; false &&"}},
		"a restart forgets that a recovery took the disk for old": {simulated("TestVotersThatRestartDuringARecoveryStillLeaveTheirShardToIt", "returns beside its recovery"),
			edit{"core/node/identity.go", "OldDisk: n.inquiry.oldDisk,", "OldDisk: n.inquiry.foundOld,"}},
		"an answer to a recovery binds nobody": {simulated("TestVotersThatBeginToWaitAfterTheFenceLeaveTheirShardToTheRecovery", "returns beside its recovery"),
			edit{"core/node/inspect.go", "binds := ask.Binding &&", "binds := false &&"}},
		"later machines that never answer are not missed": {catcher{"core/node", "^TestAStartMissesLaterMachinesOnlyInThreePools$", "the pools xyz"},
			edit{"core/node/hearing.go", "strangers+len(pools) < cluster.SavePools", "strangers < cluster.SavePools"}},
		"a replica acts on any history's messages": {catcher{"core/replica", "^TestAReplicaFollowsNoLeaderOfAnotherHistory$", "0 entries ahead it follows: true"},
			edit{"core/replica/kinship.go", "case m.Era == k.era:", "case true:"}},
		"the higher version of two that serve wins": {planned("TestDisputedHistoriesAreHaltedAndKeptUntilOneIsStopped", "is told"),
			edit{"core/planner/observe.go", "if contest(p, from, r) {", "if false {"}},
		"a dead cell is missed for ever": {simulated("TestAStartDoesNotMissACellThatWasGivenUpBeforeIt", "waits for a dead cell"),
			edit{"core/node/hearing.go", "return !answers && ", "return !answers && false && "}},
		"a shutdown crowds a zone": {simulated("TestAShutdownInALoopOutlastsAZone", "a shard stays down"),
			edit{"core/membership/linger.go", "return conditions[voter].Lingering && ", "return false && "}},
		"a voter with a signal is never replaced in a crowded zone": {simulated("TestSignalsToTwoZonesStillMoveEveryShardToTheThird", "a client saw an error"),
			edit{"core/replica/reconfigure.go", "(shutdown || !l.r.host.rescues.TakenWithin(f.Peer, 2*ahead))", "true"}},
		"the last nodes to stop repair for the first": {simulated("TestNoShardIsRepairedWhileItsCellStops", "a shard has moved"),
			edit{"core/planner/stopping.go", "return m.silent() && m.Stopping()", "return false && m.Stopping()"}},
		"no cell speaks of a former self": {planned("TestAFormerSelfIsDeletedInWhicheverCell", "replicas are deleted on"),
			edit{"core/planner/neighbours.go", "\t\tn.denounceFormerSelves()\n", ""}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
