# Expiry events waited for deletions, and for other shards (open)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** No `expired` event came from a shard for 10 s after a set of a million members was deleted. With 100 leaders a node and 1,000 expiries a second, the median event was 2.4 s late.

**Cause.** Alarms shared the sweep's one list of garbage, and its pace of one step in 5 ms for a whole node.

**Fix.** Alarms have a list and a pace of their own, and go first.

**Cost.** While alarms keep all four of a node's sweeps busy, other garbage waits unless its shard is in debt.

**Test.** `TestExpiriesDoNotWaitForADeletion`, `TestExpiriesOfManyShardsDoNotQueue`, `expiry_events_wait_for_a_deletion.py` and `expiry_events_queue_by_shard.py`. The last held three times on a quieter machine, with medians of 0.01 to 0.10 s. At a load of 88 on 32 cores its median was 0.35 s, and it failed.

**What is left.** Events are late where the nodes are short of processors. The check held on 28, 4 and 2 shared cores at loads of 35 to 70, with a p90 of 0.08 to 0.11 s. It fails beside four or eight busy loops on two cores.
There, by a build that logged each stage, the write to the exchange took 50 ms at the median, and the expiry is another such write before it. Half of the looks at an alarm were under 12 ms late, and a tenth over 200 to 700 ms.

**What was tried.** A node starts one step for the alarms in each turn of its event loop, so slow turns could be the limit. One build started all that had a place, and another also had 16 places in the place of 4.
Four times, three clusters ran side by side on two cores:

| p90, in seconds | | | | |
|---|--:|--:|--:|--:|
| Today | 3.0 | 5.4 | 4.6 | 6.7 |
| All that have a place | 3.7 | 5.5 | 4.1 | 2.8 |
| And 16 places | 5.2 | 3.5 | 2.3 | 3.8 |

Neither comes near 0.2 s, and the differences are within the noise, so neither was kept. At ten expiries a second or fewer for each shard, each has an entry of its own, and another at the one exchange. Only cheaper events would help.
