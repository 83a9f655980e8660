# A confirmed transaction lost one shard's half

**Found by** a model tester's review of the code, and then on real processes.

**How it showed.** With expiry events on and no fault, a `MULTI` or a plain pipeline that wrote just under 24 MiB in one shard, and set many lifetimes there, was answered with success. That shard's part was gone.

**Cause.** A staged alarm grows when it is committed, so the commit passed a limit that its try had kept. The evaluator undid it and replied with an error. Errors existed only as reply bytes, and
`finishStep` drops a commit's reply. So it logged the step with no rows, and freed the locks. Any other error or caught panic there would have done the same.

**Fix.**

- An evaluator reports failure in `eval.Call.Err`. Work whose reply nobody reads is a *duty* (`serve/failures.go`): commits, parcels of events, and the steps of the sweep and of a split. One that fails logs no entry, tells the operator, and is tried again. A failed commit keeps its locks.
- The sweep and splits now survive a panic, as requests do. One would have ended each leader of the shard in turn. No input is known that causes one.
- No limit applies to a commit, so one that 0.8 has prepared goes through too.
- A try counts each alarm at its final size, so a leader of 0.8 can commit what this release has prepared.

Restores, the follower, subscriptions and checks of versions were read for the same mistake. Each parses its reply, and takes an error for a failure.

**What was weighed.** A second result of `Evaluate`. The sweep's and the split's methods need the same, and their other results are in the call already.

**Cost.** A transaction across shards reaches the limit of 24 MiB sooner by 31 bytes for each alarm. A commit that failed every time would keep its keys locked for good, where it used to lose them. Speed was not measured.

**Test.** `TestACommitThatFailsKeepsItsLocksAndIsTriedAgain`, `TestASweepThatPanicsIsTriedAgain`, `TestWhatIsPreparedCommitsWithinTheLimits` and `TestACommitIsHeldToNoLimit`, with the plants of `TestIgnoredFailureMutants`; `test/faults/pubsub/commit_drops_its_half.py`.
That check held in 2 of 10 runs with the fix. The other 8 had no verdict: on a crowded machine its transactions outlasted the hold, as they did in 3 of 3 runs of 0.8 beside them.
