package mutants

import "testing"

func TestSplitMutants(t *testing.T) {
	t.Parallel()
	const split, halves, dividing, divide = "core/replica/split.go", "core/replica/serve/halves.go", "core/replica/serve/dividing.go", "redis/keyspace/divide.go"
	const repeat, crash, counted = "TestARepeatIsAnsweredByTheShardThatHadIt", "TestAChildSurvivesACrashBeforeItsFirstCheckpoint", "TestTheHalvesAreCountedWhileWritesGoOn"
	swept := func(prints string) catcher {
		return catcher{"redis/command", "^TestEachHalfSweepsItsOwnCollectionsAndAlarms$", prints}
	}
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a child of a doubtful replica counts": {simulated("TestAnOldDiskBearsADoubtfulChild", "counts at once"),
			edit{split, "if r.voice.doubt == 0 && child.state.Life&blankBit == 0 {", "if true {"}},
		"a child has no admissions": {simulated(crash, "forgets its vote"),
			edit{split, "Admissions: r.state.Admissions, ", ""}},
		"a start makes a child afresh, over its vote": {simulated(crash, "forgets its vote"),
			edit{"core/replica/install.go", "reopen(child, records, damaged)", "reopen(child, nil, damaged)"}},
		"a child logs before its parent's commit": {simulated(crash, "forgets its vote"),
			edit{split, "	r.writeRecord(nil)\n", ""}},
		"a child is made twice": {simulated("TestANodeRefusesAChildThatItWillBear", "two owners"),
			edit{split, "if r.shard != shard && r.hashes.Overlaps(hashes) {", "if false {"}},
		"a member that misses a split has no vote": {simulated("TestMembersThatMissASplitStillVoteInTheChild", "does not serve"),
			edit{"core/replica/install.go", "leaveHollows(old, s.Config.Depth,", "leaveHollows(old, 0,"}},
		"a removed member drops the only lasting rows of a child": {simulated("TestBothHalvesParkOnAMachineThatMissedTheSplitAndWasRemoved", "no other was on a lasting disk"),
			edit{"core/replica/hollow.go", "cutRelics(old, depth), p.doubt", "map[cluster.ShardID]relic(nil), p.doubt"}},
		"a member that misses a split drops the upper half": {simulated("TestAMemberThatMissedASplitKeepsTheUpperHalf", "a recovery loses"),
			edit{"core/replica/hollow.go", "if !hasRows(old) {", "if true {"}},
		"any bad block drops the upper half": {simulated("TestARecoveryLosesOnlyTheKeysOfABadBlock", "has not named"),
			edit{"core/replica/hollow.go", "if !hasRows(old) {", "if !hasRows(old) || old.Unreadable() {"}},
		"a full disk drops the upper half": {simulated("TestAFullDiskKeepsTheUpperHalf", "a recovery loses"),
			edit{"core/replica/hollow.go", "&& hasRows(r) && r.host.Disk.Free() <=", "&& false && r.host.Disk.Free() <="}},
		"a doomed machine keeps the upper half": {simulated("TestADoomedMachineHandsOnTheUpperHalf", "a recovery loses"),
			edit{"core/replica/rescue/salvage.go", "(led && s.group.Hollow())", "s.group.Hollow()"}},
		"a planner that deletes a parent leaves a child no vote": {simulated("TestAPlannersVerdictOnAParentLeavesTheChildItsVoter", "lost a vote"),
			edit{"core/replica/install.go", "&parting{verdict.Depth, partingOf(r).doubt}", "&parting{verdict.Depth, blankBit}"}},
		"a planner has the upper half deleted": {simulated("TestAPlannersVerdictOnAParentLeavesTheUpperHalf", "go with the parent"),
			edit{"core/planner/observe.go", "stray.Depth = c.Depth", ""}},
		"a hollow replica overlaps a snapshot": {simulated("TestASnapshotLeavesNoHollowAmongItsOwnHashes", "one replica of each hash"),
			edit{"core/replica/install.go", "leaveHollows(old, s.Config.Depth,", "leaveHollows(old, max(s.Config.Depth, partingOf(old).depth),"}},
		"a member that is removed after a split has no vote": {simulated("TestMembersThatTheParentHasRemovedStillVoteInTheChild", "does not serve"),
			edit{"core/replica/install.go", "leaveHollows(r, partingOf(r).depth,", "leaveHollows(r, 0,"}},
		"a snapshot takes the rows of a child that was saved here": {simulated("TestAMemberThatSavedASplitKeepsTheChildsRows", "has thrown away"),
			edit{"core/replica/install.go", "case old != nil && splitsByLog(old, &s):", "case false:"}},
		"a parent is dropped with its child's rows": {simulated("TestAHalfIsNotDroppedUntilTheSplitIsStored", "miscounts its bytes"),
			edit{"core/replica/install.go", "	if r.unstoredSplits > 0 {", "	if false {"}},
		"a slow count holds writes": {simulated("TestASlowLastStepGivesWayToWrites", "holds a write"),
			edit{dividing, "d.stage == reopened || d.stage == finishing", "d.stage == reopened"}},
		"a partial merge is taken to drop the other half": {catcher{"driver/store", "^TestAMergeOfTheOldestTables", "which are not its"},
			edit{"driver/store/compaction.go", "len(m.tables) == len(m.of.tables)", "m.whole()"}},
		"a child's log begins anew": {simulated(repeat, "rows and stamps"),
			edit{split, "	child := h.newReplica(", "	s.Applied, s.Hard.Commit, s.Admissions = 1, 1, nil\n	child := h.newReplica("}},
		"a repeat is sent on to the child": {simulated(repeat, "is sent on"),
			edit{"core/replica/serve/writes.go", "case known != nil:", "case known != nil && l.shard.fits(q):"}},
		"a forgotten write is sent on to the child": {simulated(repeat, "is sent on"),
			edit{halves, "case q.Write && (abandoned", "case false && (abandoned"}},
		"an older gateway's read is answered": {simulated("TestAReadOfAnOldDepthIsRefused", "is not told"),
			edit{"core/replica/serve/requests.go", "case !s.fits(q):", "case false:"}},
		"an older gateway's poll is answered": {simulated("TestAReadOfAnOldDepthIsRefused", "is not told"),
			edit{"core/replica/serve/polls.go", "ok && t.Depth < s.depth()", "false"}},
		"a lock crosses a split": {simulated("TestNoLockCrossesASplit", "and no lock"),
			edit{dividing, "unlocking && !l.tip.Txns.AnyPrepared()", "unlocking"}},
		"a child has no cuts": {simulated("TestAChildHasHeardOfItsParentsCut", "has not heard"),
			edit{"core/replica/txns/split.go", "&Table{cuts: t.cuts}", "&Table{}"}},
		"a child's events pass its parent's": {simulated("TestAChildsEventsDoNotPassItsParents", "once and in order"),
			edit{"core/replica/serve/outbox.go", "o.Inherited = index", "o.Unsent, o.Bytes = nil, 0"}},
		"a lock waits for a shard whose split was undone": {simulated("TestALockEndsThoughARecoveryHasUndoneItsHome", "does not serve"),
			edit{halves, "s.leader.Divide()", ""}},
		"a recovery lowers a depth": {simulated("TestARecoveryFromBeforeASplitKeepsItsDepth", "two owners"),
			edit{"core/replica/recover.go", "max(order.Depth, h.Spec.BornAt(shard))", "h.Spec.BornAt(shard)"}},
		"writes during the count are missed": {simulated(counted, "miscounts"),
			edit{dividing, "t.Changed = d.takeChanges()", "d.takeChanges()"}},
		"the databases' counts stay with the parent": {simulated(counted, "miscounts its keys"),
			edit{divide, "if db > 0 && n != 0 {", "if false {"}},
		"a parent keeps the child's recent rows": {simulated(repeat, "two owners"),
			edit{halves, "= s.recent.Top.Within(s.span), ", "= s.recent.Top, "}},
		"the garbage queue stays with the parent": {swept("leaks"),
			edit{divide, "case h.Class == GarbageRows &&", "case false &&"}},
		"the alarms stay with the parent": {swept("leaks"),
			edit{divide, "case h.Class == StagedRows &&", "case false &&"}},
		"a parent sweeps its child's rows": {swept("the other's row"),
			edit{"redis/keyspace/sweep.go", "if !x.Span.Contains(span.Lo) {", "if false {"}},
		"a copy has the other half's deleted rows": {catcher{"driver/store", "^TestHalvesKeepTheirOwnRows", "which are not its"},
			edit{"driver/store/transfer.go", "(v.clipped || ", "("}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
