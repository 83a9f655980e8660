package mutants

import "testing"

func TestRangeMutants(t *testing.T) {
	t.Parallel()
	const router, keyspace, stream = "core/router/splits.go", "redis/command/keyspace.go", "ops/backup/stream.go"
	const scans, work, backups = "TestAScanAndACountMeetEachKeyOnceWhileShardsSplit", "TestWorkAcrossShardsMeetsSplitsWithoutAnError", "TestBackupsTileWhileShardsSplit"
	const recovery, everywhere = "TestARecoveryFindsAChildInItsParentsOldCopy", "^TestCommandsOverAllShardsMeetEachKeyOnce"
	for name, m := range map[string]struct {
		caughtBy catcher
		edit     edit
	}{
		"a write is repeated to the child": {simulated("TestAWriteWhoseReplyIsLostAppliesOnceAcrossASplit", "applies twice"),
			edit{"core/router/resend.go", "	r.abandon(c)\n", "	r.abandon(c)\nif r.followSplit(c, &wire.Reply{Depth: r.Map().Range(c.Shard).Depth}) {\nreturn\n}\n"}},
		"a write keeps its number in the child": {catcher{"core/router", "^TestAWriteThatMayHaveAppliedStays", "floor"},
			edit{"core/router/call.go", "= r.lastSeq, to.id,", "= cmp.Or(c.seq, r.lastSeq), to.id,"}},
		"a write that was given up goes to the child": {catcher{"core/router", "^TestAWriteThatWasGivenUpGoesToNoChild$", "want not applied"},
			edit{router, "case c.givenUp:", "case false:"}},
		"the lower half answers for the whole": {simulated(scans, "do not tile"),
			edit{"base/cluster/map.go", "|| r == hashes", "|| r.First == hashes.First"}},
		"a scan goes on in the lower half": {catcher{"redis/command", everywhere, "a scan of"},
			edit{keyspace, "At(max(keyspace.RowHash(from), shard.First))", "At(shard.First)"}},
		"a count keeps its steps from before a split": {catcher{"redis/command", everywhere, "census"},
			edit{"redis/command/census.go", "own[db].Keys += v", "total[db].Keys += v"}},
		"a batch fails for a split": {simulated(work, "has split"),
			edit{"redis/txn/regroup.go", "return errors.Is(f.err, cluster.ErrSplit) &&", "return false &&"}},
		"a subscriber keeps to the first shard of its exchange": {simulated("TestWaitersAndSubscribersFollowSplits", "waiters_test.go"),
			edit{"core/router/call.go", "serving(c.Hashes())\n", "serving(c.Hashes())\nif len(c.Body) > 10 && string(c.Body[5:10]) == \"_hear\" {\nto = r.routes.shards[r.Map().Root(to.id)]\n}\n"}},
		"a backup leaves out the children": {simulated(backups, "each key once"),
			edit{"ops/backup/tiling.go", "Children(shards[i], 0,", "Children(shards[i], 1,"}},
		"a backup takes an old copy for the lower half": {simulated(backups, ": a backup "),
			edit{"ops/backup/tiling.go", "copied.Config.Depth)", "max(copied.Config.Depth, 1))"}},
		"a restore's stream begins anew in each half": {catcher{"ops/backup", "^TestAWriteAppliesOnceThoughItsShardSplits", "were deleted"},
			edit{stream, "(forebear == nil && !r.resumed", "(!r.resumed"}},
		"a restore takes its own keys from before a split for changed": {catcher{"ops/backup", "^TestAJobGoesOnFromWhereItWas", "have been changed"},
			edit{stream, "if err == nil && len(stamps) > 0 {", "if err == nil && key == s.key {"}},
		"a recovery misses a split in a log": {simulated(recovery, "seed 0"),
			edit{"ops/admin/plan.go", "r.Depth = max(r.Depth, c.Depth)", ""}},
		"a recovery makes a child empty beside its parent's copy": {simulated(recovery, "only 0 of"),
			edit{"ops/admin/plan.go", "cmp.Or(bearer(forebears), relic(replicas))", "bearer(nil)"}},
		"a recovery waits for an old copy that will never split": {simulated("TestARecoveryCutsAChildOutOfACopyThatItsParentDoesNotNeed", "waits for ever"),
			edit{"ops/admin/lineage.go", "return repairs[at].Node == h.node", "return true"}},
		"a recovery rebuilds a shard over its child": {catcher{"ops/admin", "^TestARecoveryGivesEachHashOneOwner$", "0/0"},
			edit{"ops/admin/plan.go", "max(repair.Rebuild.Depth, known)", "max(repair.Rebuild.Depth, 0)"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m.caughtBy.catch(t, m.edit)
		})
	}
}
