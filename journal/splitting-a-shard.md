# Splitting a shard inside its nodes

A cluster's shards were fixed at its founding. This entry is about the split itself. The [argument](../docs/replication.md#splits) is in the manual.

## The floor

A split must commit one entry, and the child must elect a leader and commit one of its own. That is about five round trips and four syncs, or 10 ms.
Anything that grows with the shard's size has to stay out of that path. Four things would have been in it.

| Work | First idea | Why not | Chosen |
|---|---|---|---|
| Making the child durable | Start it after a checkpoint, as a founded replica does | A checkpoint writes up to 64 MiB for the whole node, and may wait behind another | Start at once. A restart applies the split again from the parent's log |
| Counting the upper half's keys and bytes | One scan on a worker | It would hold the only large lane for a second, or look like a slow disk in the light one | Steps of half a megabyte. Each counts again the rows written since the last |
| Moving alarms and the garbage queue | In the split's entry | There may be one alarm for each key | Copy them during the count. The sweep drops the originals |
| Dividing the rows in memory | Copy them into two trees | 72 ms on the node's thread for 150,000 rows | Cut two clones of the tree: 0.55 ms (`BenchmarkWithin`) |

Only the last was built both ways. Having each write say how much of it fell in the upper half was dropped unbuilt: a staged commit carries only its totals.

## The stall

`bench/split-stall` fills one shard with 96 MB, and has it split three times, into four, while one connection overwrites about 10,000 keys a second.
Six nodes and the gateway had eight cores to themselves, but shared a busy disk with other work. Every answer was checked, and so was `DBSIZE`.

| Rows in memory | Longest call amid the splits, each run | Longest in as many calm seconds |
|---|---|---|
| Copied | 154, 171, 123, 96 ms | 46, 21, 216, 17 ms |
| Cut | 741, 67, 61, 79, 70, 102, 97 ms | 26, 40, 17, 19, 50, 24, 21 ms |

In the run of 741 ms only writes were slow, as in the calm one of 216 ms, so the shared disk is the likely cause. That was not shown.
The benchmark has timed a bare sync since then. Its longest took 77, 33, 76 and 56 ms in the last four runs.

## What the first design lacked

The review that proposed splits had a node refuse a snapshot that overlaps another replica. That is safe, but it loses votes.
Two voters miss a split, and later get the parent by snapshot, or are removed from it. They then hold nothing of the child, and a new replica is blank.
One more loss leaves the child two voters of five, where an unsplit shard would have had four.

| Way out | Verdict |
|---|---|
| Split only when all members are caught up | Kept, but the last message can always be lost |
| Keep the log until all have passed the split | Unbounded |
| Remember in memory that the node has promised nothing in the child | The child may need its vote before any leader can send a snapshot |
| Leave a hollow replica | Chosen. To Raft it is only a voter that is far behind, so it needs no new rule of admission |

A replica whose log has the split applies that before it takes a later snapshot, since it may be one of the three that saved the upper half.

Copying the table of replies to the child would have let a gateway repeat a write at either half. Keeping it with the id needs no copy, and makes the refusal final.
Holding splits off during a backup was dropped too: an interrupted backup never says that it has ended.

## Limits

- A shard splits only while all its members answer and stay. So one that waits for an absent anchor does not.
- A split waits for a moment without locks. It holds new transactions for 100 ms at a time, eight times, and then gives up until it is ordered again.
- A lagging member that takes a snapshot from after a split gives up its stale rows of the upper half before it has the child's. That is an [open bug](bugs/missed-split-drops-a-half.md).
- A copy of a half that is not merged yet goes row by row, not as whole tables.
- A gateway of release 0.7 gets no answer from a split shard, and says that it has no leader.
- `recover` from a survivor that is older than a split counts the halves on the node's thread.
- If no replica, and no planner, is left that knows of a split, `recover` brings back the whole.

## Checks

Three of four seeds split shards every second or so, and cut members off as they do. `detsim/splits_test.go` acts out each hazard, and `test/mutants/splits_test.go` plants a bug for each.
The seeds found one fault. After a recovery had brought back a whole, transactions that named its lost child stayed open for ever.
For the whole to answer in the child's name would need a proof that it is current. So it splits again when such an errand comes, which is always safe.

Reading the code again found three more, which now have tests:

- A merge of a half's oldest tables was taken to have dropped all rows of the other half.
- A member that was told to keep its rows after its removal became blank, and so left no hollow.
- Nothing bounded the last step of the count, during which writes wait.
