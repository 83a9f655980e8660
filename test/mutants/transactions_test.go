package mutants

import "testing"

const (
	notSerializable = "a history across keys is not strictly serializable"
	lockOutlived    = "a lock outlived its gateway by more than 1 s"
	neverSettled    = "a transaction stays open in a healthy cluster"
	halfInBackup    = "a backup has half of a transaction"
	upset           = "TestUpsetTransactionsStayWhole"

	rulesFile, attemptFile, shareFile = "core/replica/txns/rules.go", "redis/txn/attempt.go", "redis/command/share.go"
)

// transactionMutants are bugs in transactions across shards. The seeds must catch each, unless it names a directed test.
var transactionMutants = []struct {
	name, test, caughtBy string
	edits                []edit
}{
	// Locking.
	{"a write that ignores locks", "", notSerializable, []edit{
		{shareFile, "if x.Locks == nil || !x.lockedOut(row) {", "if x.Locks == nil || !x.lockedOut(row) || (x.Writable && x.sharing == nil) {"},
	}},
	{"a read that ignores locks", "", notSerializable, []edit{
		{shareFile, "if x.Locks == nil || !x.lockedOut(row) {", "if x.Locks == nil || !x.lockedOut(row) || !x.Writable {"},
	}},
	{"no lock on an absent key", "", notSerializable, []edit{
		{shareFile, "\t\tprepared.Locks = append(prepared.Locks, []byte(row))\n", "if s.heads[row] != 0 {\nprepared.Locks = append(prepared.Locks, []byte(row))\n}\n"},
	}},
	{"no locks in a shard that is only read", "", notSerializable, []edit{
		{shareFile, "\t\tx.Prepared = prepared\n", "if x.Prepared = prepared; s.staged == nil && !s.fetched {\nprepared.Locks = nil\n}\n"},
	}},
	{"a write on a worker that overlooks a new lock", "", "a shard miscounts its bytes", []edit{
		{"core/replica/serve/steps.go", "\tl.noteLocks(s.Locks)\n", ""},
	}},
	{"a poll that overlooks a prepare", "", notSerializable, []edit{
		{"core/replica/reads/summary.go", "range step.Locks {", "range step.Locks[:0] {"},
	}},
	{"a read of several shards with no second round", "", notSerializable, []edit{
		{attemptFile, "v.Int != 1 {", "v.Int != 1 && false {"},
	}},
	{"locks that a snapshot or a restart forgets", upset, notSerializable, []edit{
		{"core/replica/txns/table.go", "t.replace(nil, &Txn{*wire.ReadStep(&r), since})", "_ = &Txn{*wire.ReadStep(&r), since}"},
	}},
	{"a transaction that waits for an older one while it holds locks", "TestContentionStarvesNobody", "failed or stalled", []edit{
		{rulesFile, "s.Alone || s.Rank <= holder.Rank", "true"},
	}},

	// Deciding.
	{"a decision for a transaction that was aborted", "", notSerializable, []edit{
		{rulesFile, "if !txn.Prepared() {\n\t\t\treturn Ruling{Outcome: wire.StepAborted}", "if !txn.Prepared() {\n\t\t\treturn Ruling{Outcome: wire.StepDone}"},
	}},
	{"releasing after a decision that got no answer", upset, notSerializable, []edit{
		{attemptFile, "a.over = true // and the locks stay until the shards have settled it", "a.end()"},
	}},
	{"NOTAPPLIED for a decision that got no answer", upset, notSerializable, []edit{
		{attemptFile, "have settled it\n\t\t\ta.refused(home.shard, r.Err)", "have settled it\n\t\t\ta.fail(asNotApplied(r.Err))"},
	}},
	{"deciding for a caller that has left", "", notSerializable, []edit{
		{"redis/txn/job.go", "case j.run.left():\n\t\treturn errLeft", "case false:\n\t\treturn errLeft"},
	}},
	{"a convoy that decides for a member that has left", "TestConvoysKeepEachPipelineInOrder", notSerializable, []edit{
		{"redis/txn/stream.go", "{ return j.run.left() }", "{ return len(r.members) == 1 && j.run.left() }"},
	}},
	{"a batch of a pipeline that runs backwards", "", notSerializable, []edit{
		{"redis/txn/job.go", "j.plan = newPlan(", "if len(j.items) == 2 {\nslices.Reverse(j.items)\n}\nj.plan = newPlan("},
	}},

	// Settling.
	{"a participant that releases by its own clock", "", notSerializable, []edit{
		{rulesFile, "\tdefault:\n\t\tstep.Shards = []cluster.ShardID{shard}\n", "\tdefault:\n\t\tstep.Kind, to = wire.Release, []cluster.ShardID{shard}\n"},
	}},
	{"a home that answers release while it may still decide", upset, notSerializable, []edit{
		{rulesFile, "case txn.Prepared() && s.Kind == wire.Ask:\n\t\tr.Answer = nil", "case txn.Prepared() && s.Kind == wire.Ask:"},
	}},
	{"commits from a record that is not saved", upset, notSerializable, []edit{
		{"core/replica/serve/settle.go", " && l.saved >= t.index", ""},
	}},
	{"no horizon", upset, notSerializable, []edit{
		{rulesFile, " && s.Birth <= t.Horizon())", " && false)"},
	}},
	{"a commit record that is forgotten with one shard's word", upset, notSerializable, []edit{
		{"core/replica/txns/table.go", "\t\t\treturn found\n", "\t\t\treturn found || true\n"},
	}},
	{"a new leader that inherits no transactions to settle", "", neverSettled, []edit{
		{"core/replica/serve/settle.go", "\t\tl.restartPatience(txn.ID)\n", "\t\tl.restartPatience(txn.ID)\nl.settling.timers[txn.ID].next += time.Hour\n"},
	}},
	{"a patience of over a second", "TestNoLockOutlivesItsGateway", lockOutlived, []edit{
		{"redis/txn/job.go", "= 400 * time.Millisecond", "= 1100 * time.Millisecond"},
	}},

	// Backups.
	{"a backup that takes each shard as it is now", "TestBackupHasWholeTransactions", halfInBackup, []edit{
		{"core/replica/cuts.go", "= r.kept[at].Snapshot", "= r.kept[at].Snapshot\nnow, _ := h.Snapshot(q.Shard, 0)\ns.Stored, s.Newer = now.Stored, now.Newer"},
	}},
	{"steps that carry no cut", "TestBackupHasWholeTransactions", halfInBackup, []edit{
		{"core/replica/serve/steps.go", "if q.step.Cut > l.tip.Txns.Cut() {", "if q.step.Cut > l.tip.Txns.Cut() && q.step.Kind == wire.Announce {"},
	}},
	{"a backup that drops all that is prepared", "TestBackupHasWholeTransactions", halfInBackup, []edit{
		{"ops/backup/settle.go", "|| !decided(txn) {", "|| !decided(txn) || true {"},
	}},
}

func TestTransactionMutants(t *testing.T) {
	t.Parallel()
	for _, m := range transactionMutants {
		t.Run(m.name, func(t *testing.T) {
			t.Parallel()
			switch overlay := writeOverlay(t, m.edits); {
			case !*plant:
			case m.test == "":
				catchInSeeds(t, overlay, m.caughtBy)
			default:
				catchInTest(t, overlay, m.caughtBy, "-run", m.test, "-all-seeds")
			}
		})
	}
}
