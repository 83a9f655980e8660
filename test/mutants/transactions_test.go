package mutants

import "testing"

const (
	notSerializable = "a history across keys is not strictly serializable"
	lockOutlived    = "a lock outlived its gateway by more than 1 s"
	neverSettled    = "a transaction stays open in a healthy cluster"
	halfInBackup    = "a backup has half of a transaction"
	upset           = "TestUpsetTransactionsStayWhole"
	miscounted      = "no order explains what connections have counted"
	refusals        = "trains do not take turns"

	counts, settled, tickets = "TestOneOrderExplainsAllCounts", "TestATrainThatItsShardsSettleKeepsItsOrder", "TestTicketsEndRefusals"

	recallFile                        = "redis/txn/recall.go"
	rulesFile, attemptFile, shareFile = "core/replica/txns/rules.go", "redis/txn/attempt.go", "redis/command/share.go"
	locksFile                         = "redis/keyspace/crossshard.go"
)

// transactionMutants are bugs in transactions across shards. The seeds must catch each, unless it names a directed test.
var transactionMutants = []struct {
	name, test, caughtBy string
	edits                []edit
}{
	// Locking.
	{"a write that ignores locks", "", notSerializable, []edit{
		{locksFile, "if x.Locks == nil || !x.LockedOut(row) {", "if x.Locks == nil || !x.LockedOut(row) || (x.Writable && x.CrossShard == nil) {"},
	}},
	{"a read that ignores locks", "", notSerializable, []edit{
		{locksFile, "if x.Locks == nil || !x.LockedOut(row) {", "if x.Locks == nil || !x.LockedOut(row) || !x.Writable {"},
	}},
	{"no lock on an absent key", "", notSerializable, []edit{
		{shareFile, "\t\tprepared.Locks = append(prepared.Locks, []byte(row))\n", "if s.Versions[row] != 0 {\nprepared.Locks = append(prepared.Locks, []byte(row))\n}\n"},
	}},
	{"no locks in a shard that is only read", "", notSerializable, []edit{
		{shareFile, "\t\tx.Prepared = prepared\n", "if x.Prepared = prepared; s.staged == nil && !s.fetched {\nprepared.Locks = nil\n}\n"},
	}},
	{"a write on a worker that overlooks a new lock", "", "a shard miscounts its bytes", []edit{
		{"core/replica/serve/steps.go", "\tl.noteLocks(s.Locks)\n", ""},
	}},
	{"a read of several shards with no second round", "", notSerializable, []edit{
		{attemptFile, "v.Int != 1 {", "v.Int != 1 && false {"},
	}},
	{"locks that a snapshot or a restart forgets", upset, notSerializable, []edit{
		{"core/replica/txns/table.go", "t.replace(nil, &Txn{*wire.ReadStep(&r), since})", "_ = &Txn{*wire.ReadStep(&r), since}"},
	}},
	{"transactions that wait for each other's locks, with no tickets", "TestTicketsEndRefusals", "trains do not take turns", []edit{
		{rulesFile, "return s.Ticket != 0 && turnOf(&holder.Step).compare(turnOf(s)) < 0", "return true"},
		{attemptFile, "j.queued = a.locking && j.queued", "j.queued = false"},
	}},
	{"a try with a ticket that passes the locks on its keys", counts, miscounted, []edit{
		{"core/replica/serve/writes.go", "call.Owner = txns.Owner(q.step.ID)\n", "if call.Owner = txns.Owner(q.step.ID); q.step.Ticket != 0 {\ncall.Locks = nil\n}\n"},
	}},
	{"a plain command on several keys that heeds only the first one's lock", "", notSerializable, []edit{
		{locksFile, "if x.Locks == nil || !x.LockedOut(row) {", "if x.Locks == nil || !x.LockedOut(row) || (x.CrossShard == nil && x.Tx.FirstRead() != nil) {"},
	}},

	// Tickets, on which no answer depends.
	{"a ticket that is one shard's own counter", tickets, refusals, []edit{
		{"redis/txn/queue.go", "max(ticket, reply.Ticket)", "1"},
	}},
	{"a ticket that is the gateway's clock", tickets, refusals, []edit{
		{"redis/txn/queue.go", "max(ticket, reply.Ticket)", "wire.Ticket(a.step.Birth)"},
	}},
	{"a try that does not wait for the marks before it", tickets, refusals, []edit{
		{"core/replica/txns/queue.go", "return s.Kind.Locks() && ", "return false && "},
	}},

	// Trains.
	{"unlogged reads that go out with the tries", settled, miscounted, []edit{
		{attemptFile, "a.round(reads, func", "a.round(reads[:0], func"},
		{attemptFile, "if !a.visits[i].unlogged {", "if i >= 0 {"},
	}},
	{"unlogged reads that are not checked", counts, miscounted, []edit{
		{attemptFile, "v.unlogged || !a.locking {", "!a.locking {"},
	}},
	{"a read whose proof was lost, and that is served all the same", settled, miscounted, []edit{
		{recallFile, "v.unlogged || v.replies == nil {", "v.replies == nil {"},
	}},
	{"a shard that forgets a train when it shows it", counts, miscounted, []edit{
		{rulesFile, "t.Is(wire.Try) || t.Is(wire.Show) }", "t.Is(wire.Try) }"},
	}},
	{"a train that its gateway drops with no recall", settled, miscounted, []edit{
		{recallFile, "unwind() {\n\tif a.anyTry(noTry) {", "unwind() {\n\tif true {"},
	}},
	{"a frozen try that is recalled", settled, miscounted, []edit{
		{rulesFile, "!txn.Prepared() || txn.Frozen", "!txn.Prepared()"},
	}},
	{"a shard that has said 'never', and still takes the try", settled, miscounted, []edit{
		{rulesFile, "(shard == s.Home || s.Kind == wire.Try)", "shard == s.Home"},
	}},
	{"a home that aborts a try without asking", upset, notSerializable, []edit{
		{rulesFile, "step.Kind, to = wire.Probe, txn.Unheard", "step.Kind = wire.Release"},
	}},
	{"NOTAPPLIED for a try that got no answer", upset, notSerializable, []edit{
		{recallFile, "withOutcome(a.failed[0].err, router.ErrUnknown)", "a.failed[0].err"},
	}},

	// Deciding.
	{"deciding for a caller that has left", "", notSerializable, []edit{
		{"redis/txn/job.go", "case j.run.left():\n\t\treturn errLeft", "case false:\n\t\treturn errLeft"},
		{attemptFile, "q.kind == wire.Try && a.run.left()", "false"},
	}},
	{"a batch of a pipeline that runs backwards", "", notSerializable, []edit{
		{"redis/txn/places.go", "j.plan = newPlan(", "if len(j.items) == 2 {\nj.items[0], j.items[1] = j.items[1], j.items[0]\n}\nj.plan = newPlan("},
	}},

	// Settling.
	{"a participant that releases by its own clock", "", notSerializable, []edit{
		{rulesFile, "\tdefault:\n\t\tstep.Shards = []cluster.ShardID{shard}\n", "\tdefault:\n\t\tstep.Kind, to = wire.Release, []cluster.ShardID{shard}\n"},
	}},
	{"a home that answers release while it may still decide", upset, notSerializable, []edit{
		{rulesFile, "s.Kind == wire.Ask:\n\t\tr.Answer = nil", "s.Kind == wire.Ask:"},
	}},
	{"commits from a record that is not saved", upset, notSerializable, []edit{
		{"core/replica/serve/settle.go", " && l.saved >= t.index", ""},
	}},
	{"no horizon", upset, notSerializable, []edit{
		{rulesFile, " && s.Birth <= t.Horizon())", " && false)"},
	}},
	{"a commit record that is forgotten with one shard's word", upset, notSerializable, []edit{
		{"core/replica/txns/table.go", "old.Decided() && len(s.Shards) == 0:", "old.Decided():"},
	}},
	{"a new leader that inherits no transactions to settle", "", neverSettled, []edit{
		{"core/replica/serve/settle.go", "\t\tl.restartPatience(txn.ID)\n", "\t\tl.restartPatience(txn.ID)\nl.settling.timers[txn.ID].next += time.Hour\n"},
	}},
	{"a patience of over a second", "TestNoLockOutlivesItsGateway", lockOutlived, []edit{
		{"redis/txn/patience.go", "= 400 * time.Millisecond", "= 1100 * time.Millisecond"},
	}},

	// Backups.
	{"a backup that takes each shard as it is now", "TestBackupHasWholeTransactions", halfInBackup, []edit{
		{"core/replica/cuts.go", "= r.kept[at].Snapshot", "= r.kept[at].Snapshot\nnow, _ := h.Snapshot(q.Shard, 0)\ns.Stored, s.Newer = now.Stored, now.Newer"},
	}},
	{"steps that carry no cut", "TestBackupHasWholeTransactions", halfInBackup, []edit{
		{"core/replica/serve/steps.go", "if q.step.Cut > l.tip.Txns.Cut() {", "if q.step.Cut > l.tip.Txns.Cut() && q.step.Kind == wire.Announce {"},
	}},
	{"a backup that goes by the home's record alone", "TestBackupHasWholeTransactions", halfInBackup, []edit{
		{rulesFile, "home.Decided() || (home.Is(wire.Try) &&", "home.Decided() || (false &&"},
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
	t.Run("a poll that overlooks a prepare", func(t *testing.T) {
		t.Parallel()
		catcher{"core/replica", "^TestStories$/^lock_stops_every_path$", "GET {t}k: 3, by a quorum read"}.catch(t,
			edit{"core/replica/reads/summary.go", "range step.Locks {", "range step.Locks[:0] {"})
	})
	t.Run("a train that is confirmed on its tries", func(t *testing.T) {
		t.Parallel()
		catcher{"redis/txn", "TestAWriteIsConfirmedOnlyOnceEachShardHasAppliedItsPart", "still depended on the other shard"}.catch(t,
			edit{"redis/txn/attempt.go", "a.write && len(e.dues) > 1 {", "a.write && len(e.dues) < 0 {"})
	})
	t.Run("a train that goes on with a member that has left", func(t *testing.T) {
		t.Parallel()
		catcher{"redis/txn", "TestATrainGoesWithoutAMemberThatWasGivenUpInTheYard", "a member that had left was carried"}.catch(t,
			edit{"redis/txn/train.go", "member.run.left() {", "false {"},
			edit{"redis/txn/job.go", "member.obstacle(); err != nil {", "member.obstacle(); err != nil && !member.run.left() {"})
	})
}
