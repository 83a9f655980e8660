# The source counted the follower as a replica

**Found by** a model tester, on real processes (`follower_counts_as_a_replica.py` and `follower_breaks_a_resharding.py` in `test/faults`).

| How it showed | Cause | Fix (`guest.go`) |
|---|---|---|
| A cut-off master with `min-replicas-to-write 1` acknowledged 200 writes that were lost | A master counts every link that has acknowledged lately | The follower refuses such a source, at its start or later, unless it has `--counted-as-replica` or `--events` |
| `valkey-cli --cluster reshard` failed with `NOREPLICAS` | Valkey waits for the offset of each replica that is newer than 7.2, and the follower acknowledges none | After its snapshot it tells the master that it is 7.2 |
| A shutdown took 10 s | The master waits in the same way | It leaves once it has the whole stream of a master that is shutting down |

**What failed.** `CLIENT REPLY OFF` before the new version stalled the stream. `SKIP` does not.

**Why the count cannot be avoided,** from reading Redis's rules: a link counts from when it goes online, and one that never acknowledges is dropped after `repl-timeout`, and counts again on its return. `SYNC` needs no acknowledgement, but cannot resume.

**Cost.** With the setting raised by one, the source refuses writes while the follower is down.

**Tests.** `TestASourcesGuardIsNotWeakenedUnasked`, `TestAFollowerDoesNotBreakAResharding` and `TestAFollowerDoesNotHoldUpAShutdown`.
