# One crash after two announced losses stopped shards

**Found by** a model-made stress test of the main job.

**How it showed.** Two pools went with 30 s of notice, on links too thin to copy everything. Five seconds later one machine vanished, and 4 or 5 of 112 shards stayed down until `recover`.

**Cause.** Doomed voters were demoted only if fewer than three stayed. So two that were known to be gone still counted towards a majority of five.

**Fix.** They are also demoted if exactly three stay (`demote` in `membership/next.go`). Two of those can then add a member.

**What else was tried.** See [the last copies of a shard](../last-copies.md#demotion).

**Cost.** Reads of such a shard go through its leader until it has a fourth voter.

**Test.** `TestAShardOutlivesTwoNoticesAndACrash`, the story `demotion_before_a_crash` and `test/faults/waves/two_notices_then_a_crash.py`.
