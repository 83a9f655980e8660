# A shard rebuilt from a copy with a bad block stayed down

**Found by** a model-made test of the core under faults.

**How it showed.** `recover` chose a copy with a flipped bit that nothing had read yet. The shard served nothing, beside three sound copies, and a second `recover` said that no shard needed rebuilding.

**Cause.** The only voter cannot be copied, and cannot be mended from kept copies, which have applied less than it. The plan skips every shard with a leader.

**Fix.** Before it shows a plan, the command has every copy that it would use read through (`admin/verify.go`, `node/verify.go`). It waits for two tries at mending a damaged one, while the other survivors are still its members, and plans again.
A read counts for one run of the command, since a dry run may be hours old.

A mend without a leader used to need a source that had happened to apply between the damaged copy's checkpoint and its last applied entry. Each now tells the other what has committed (`replica/mend.go`).

**What else was tried.** A replica reported that it had been the only voter ever since a recovery. If it was unreadable too, a second `recover` rebuilt the shard from the best readable copy. Every key was then served, in 5 runs of 5.
But in both runs that looked, the shard was not healthy 40 s later, with a copy that did not end. The cause was not found, so the change was taken back.

**Cost.** A recovery, and a dry run, take as long as the slowest survivor needs to read its chosen copies, and to mend them. Nodes of earlier releases read nothing.
If the block goes bad between the read and the first copy, the operator must still stop that node and give it up too. A second `recover` fails and says so (`TestRecoverFailsBesideARebuiltCopyThatHasGoneBad`, `rebuilt_copy_goes_bad.py`).

**Test.** `TestRecoverBesideABadBlock` in `internal/ops/admin`, `TestEachRecoveryHasACopyReadOnceAndWaitsForItsMend` in `internal/core/node`, `TestAMendNeedsNoLeaderToBringTwoReplicasToOneEntry` in `internal/core/replica`,
`TestVerifyFindsABlockThatNothingHasRead` in `internal/driver/store`, and `test/faults/recover/recover_from_bad_block.py`.
