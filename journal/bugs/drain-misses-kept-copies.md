# A drain called a machine empty that held another history's copies

**Found by** a model's reading of the code, and then shown on real processes.

**How it showed.** `recover` had gone by a stale disk, and the live history had no leader when the two met. The drain of one of its machines said at once that it was empty and could be stopped. It held the latest values.

**Cause.** The status counted the replicas in the shards' configurations. It took a machine's own count only while some shard was unavailable or parked, and these were degraded.

**Fix.** It also takes an answering machine's own count if any shard of the cell has skipped ids. A troubled shard lists the machines that keep such copies, so the drain says why it waits (`planner/status.go`).

**What else was tried.** Nothing. A removed replica that returns to a shard that was recreated empty is kept in the same way, and degrades it. That stays, since it is the last of the old data.

**Cost.** Such a drain does not end until the operator gives the copy up. In a cell that has had a recovery, any drain also waits for the machine's report that its replicas are deleted.

**Test.** `TestTheStatusCountsTheCopiesThatARecoveryNeverSaw` in `internal/core/planner`, and `test/faults/copies/two_histories_without_a_leader.py`.
