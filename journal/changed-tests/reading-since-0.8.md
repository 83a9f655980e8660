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

`carryLargeValue` has its first limit again.

## A later reading

Two more model readers went through the changes after `54543f47`, those from `dfca947` to `92107043`, and `awaitEmptyQueues`. The second ran no test. Nothing from `dfca947` to `92107043` is looser.

| What was looser | Now |
|---|---|
| `awaitEmptyQueues` let every node keep spilled log while any anchor was awaited | It allows none. The waiters' seeds first outlast that wait |
| `former_self_outlasts_four_revivals` played its milder story, and no longer overflowed the list | It plays the first, with ten restarts |
| `channels_loses_messages` and `expiry_events_queue_by_shard` had left `open.txt` without a fix | They are back |
| `recover_drops_confirmed_transaction` excused the shards that a plan names, and `images_from_before_an_upgrade_win` a halt | Their first demands stand in two checks on `open.txt` |
| `TestASpareCopyHasTheLastWritesAtTheDeadline` only planned its recovery, and had a shorter copy | It carries it out. The longer copy is an expected failure |
| The test of a worker's write at a paused gateway was inverted, since that write overwrote confirmed ones. Its pause grew to 20 s | It has one of 4 s too. The first demand stands in `workers_quit_at_a_paused_gateway` |

These stay looser:

- `successor_does_not_move` has no case for redis-py, which does the same on Valkey.
- The plant "a salvaged copy follows the log across a recovery" is gone. Its guard stays for recoveries by 0.8, and no test needs it.
- `notifyDated` hands the node what the driver would find out of its clock, and does not bound the time left as that does.
- The successor of `TestAParkedExchangeDeniesNoSubscriber` sets the outage by hand.
- In `cut_over_misses_a_promoted_replica` the replica has a file of settings, and `restore_hashes_after_two_recoveries` allows a partial backup. Both are only set-up.

## From `0b9cb8f1` to `6028b922`

A model reader who had written none of it read every change to an existing test, plant, fault script and judge, and compared the testers' scripts with their copies. It ran no check on real processes.
All are as strict as before, but for these.

| What was looser | Now |
|---|---|
| `TestWritesAreAnsweredWithinOneHold` takes `UNKNOWN` where it wanted OK, and the old demand was gone | That stands in `TestOpenBugATransactionThatCommitsOnSlowShardsIsNotConfirmed` |
| `TestNewcomersBringNoOtherCellsTime` no longer asked that newcomers join. That was not recorded | It does again |
| No rescue between parted clocks ran under traffic | `TestCellsWithDifferentTimesRescueEachOtherUnderTraffic` does. The salvage without a majority still has none |
| `TestOpenBugShardsWaitForALostCellAfterAPowerLoss` would also have skipped in its case that is fixed | That case fails if a shard waits |
| The plant "a replica acts on any history's messages" took any failure | It names its check |
| The test of a whole cell's copy got a wait of 10 s and another copying time as it became a plain test. That was not recorded | It stays. The old text was run once, unchanged, and passes too |

These stay looser:

- **`late_offers_slow_the_rescue.py` leaves 15.5 s, and the tester's last version 9.5 s.** That was not recorded. At 9.5 s `0b9cb8f1` failed too, but lost no shard, where `397fcde5` lost 85. The remedy was not run under 11 s, and no expected failure has that case.
- **The judge [excuses the wait for a lost cell](waits-for-a-lost-cell.md),** with an expected failure and a known issue. But it excuses more than the bug: a cell counts as halved for good, also if it was given up before the power loss. And the recovery then rebuilds every shard that lacks a leader, not only those that wait.
- The judge also accepts a refused rebuild of any doubtful copy, where it first took only an old disk's, and looks for a missing write only once a rebuild is accepted. That was not recorded. It is sound: a refused rebuild changes nothing, and the shard must still heal.
- `paused_gateway_lands_old_writes.py` reads after 8 s, but the gateway now holds those writes for a minute. So it shows a late landing only with `AFTER=80`. A test in `redis/conn` has the longer wait.
- Four tests allow the [second round's](second-round.md) time and calls, and two its later answer. They are as tight on the new design. No expected failure keeps the figures of one round, which lost confirmed data.
- Two plants accept more kinds of failure. The one on backups no longer reaches "each key once". Three have narrower catchers: no seed finds a poll that overlooks a prepare, and nothing shows that `TestContentionStarvesNobody` or `TestOffersDoNotJamTheRescue` would notice their old plants.
- Celery's test no longer asks that `PUBLISH` counts a subscriber that is not confirmed. No promise says that it does.
- `stop_all_then_zone.py` with five nodes held at `0b9cb8f1`, and fails now. It is on `open.txt` as `five_stop_then_zone`, and is a known issue.
