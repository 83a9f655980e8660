# The documents contradicted each other in 15 places

**Found by** a model-made list of everything that the documents promise.

**How it showed.** One page stated a rule outright, and another gave its exception or another figure.

**Cause.** A rule was written on several pages, and a change reached only one.

**Fix.** Each was settled by the code or a test.

| Subject | What holds | By |
|---|---|---|
| p99 under 50 ms | It stays the promise, and busy processors [break it](busy-processors.md) | `test/faults/memory/busy_processor.py` |
| A write that was given up | It never lands later through the same gateway, once its close has arrived | `test/faults/late_writes/close_held_back.py` |
| Lines with `#` | They are skipped in a secret file, and are passwords in a password file | `transport/secret.go` |
| A failed backup's place | It is used afresh, unless the backup is partial | `startManifest` |
| A full machine | A standby there refuses no write | The story `standby_on_a_full_machine` |
| Promotions | They are spread over 3.5 s | `promotionTime` |
| Atomicity across keys | It holds. Transactions across tags had ended this one | `TestAcrossTags` |
| A graceful restart | It counts once its witnesses answer | `node/witness.go` |
| One replica a pool | One voter. A move within a pool has a learner there too | `membership.Target` |
| On-demand machines | They outrank a pool under a wave | `planner/destination.go` |
| `full` | It begins at 15/16 of `--capacity-mb` | [Storage](../release-0.7/storage.md#a-full-machine) |
| The memory bound | It held in every measured load, and is not enforced for every mix | [Memory](../release-0.7/memory.md#figures) |
| Copies at a restart | None within 5 s, unless a shard is down to three | `planner/absence.go` |
| `WAIT` | Three disks when a write is acknowledged, and fewer if its shard parks | The story `parking_on_two` |
| `ShardsAtRisk` | Every reporter must agree | `deploy/alerts.yml` |

Three more were summaries in the README and the changelog: of what a wave copies, of twins, and of `TIME`, imports and slow machines. For those the manual's pages were right.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** None compares the pages with each other.
