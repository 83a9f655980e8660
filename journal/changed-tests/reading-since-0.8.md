# A reading of the tests that changed since 0.8

Model testers who had not written the changes read them. All were as strict as before, but for these:

| Test | What differs |
|---|---|
| `follower_counts_as_a_replica` | It raises `min-replicas-to-write` itself, so it tests the refusal and the advised step |
| `keep_restores_false_tokens`, `restore_and_tokens` | They accept the error that says that a token is in doubt |
| `TestARouteThatLeadsNowhereIsAskedForByName` | It is narrower, [with good reason](old-disks.md) |
| The simulation's reclaim notices | All stand until withdrawn, so no seed has one that expires |
| `scenarios/revive_test.go` | Its nodes have synchronized clocks. Without that a disk of 0.8 does not count the test's hour of downtime, as the [guarantees](../../docs/guarantees.md#clocks) say. Older disks have no anchor, and never look at it |
| `follow_sources`, case `lossy_failover` | It now takes an operator's step |
| `parked_home_locks` | It no longer covers the default growth |
| `carryLargeValue` | It was looser: with six members the slowest link was 20% faster, though a standby really delayed commits. [The old limit is back](../bugs/standby-delays-large-writes.md) |
| `replaceOnDemand` | It no longer draws a seed that has yet to join |
| The older backup in `test/upgrade` | It is ended at its first refusal, so the lack of a manifest says little |
| `TestRealLossIsNoticed` | No gateway outlives the rollback any more |
