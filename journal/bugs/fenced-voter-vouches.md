# recover said falsely that no saved write was missing

**Found by.** A model-made test that followed up the leads of earlier ones.

**How it showed.** One of a parked pair crashed, and `recover` rebuilt the shards on the other. Later all their machines were lost, and the crashed node was started. A second `recover` went ahead without `--accept-data-loss`, and 32 of 32 keys went back (test/faults/recover/fenced_voter_vouches.py).

**Cause.** The plan reasoned that the other voter could have changed nothing alone. A recovery is such a change, and nobody who knew of the fence was left.

**Fix.** A replica says whether it has had a leader since its node started. If no surviving copy has, the plan says that a write could be missing, and why.
A survivor that was paused, not restarted, did the same (test/faults/recover/paused_voter_vouches.py). A node now notices a gap of 2 s in either clock, and vouches for a shard again only once it has heard a majority of it (`node/inspect.go`).

**What else was tried.** Nothing. A survivor that runs throughout, but is cut off while it is fenced, [still vouches](cut-off-voter-vouches.md).

**Cost.** `recover` wants `--accept-data-loss` if every survivor was restarted or paused after the loss, or was paused earlier and has not heard that shard's voters since, though there may have been no earlier recovery. A survivor of an earlier release is trusted as before.

**Test.** `TestSurvivorsThatWereOffCannotSayThatNothingIsMissing` in `internal/ops/admin`, and `TestAReplicaSaysThatItHasHadNoLeaderSinceItsStart` and `TestASurvivorThatWasPausedVouchesOnlyOnceItHasHeardAMajority` in `internal/core/node`.
