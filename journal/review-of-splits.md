# A review of splits inside nodes

This review is model-made, by a reader who wrote none of the code. It looked for lost writes and wrong answers in `core/replica`, `driver/store`, the node's fetches and mends, and the plan of a recovery.
It used the simulation and no real processes. It did not cover the planner's handover between cells, or gateways.

## What it found

All three need a member that misses a split, and then the loss of the child's majority.

**A child's salvage was refused, and a saved write lost despite a notice.** Three voters died just after a split. Of the two others, one had logged the split and not heard of its commit.
The last machine took the parent from that one. The other's parent had no longer a log, so it was never fetched, and its child was refused, since the first copy still owned those hashes.
An offer names its sender's depth and the end of its log. A replica that has that end therefore knows that its split has committed, and now applies it (`SplitByOffer`).
This does not help if the sender has only the child left. `TestAChildIsSalvagedBesideAnUnappliedSplit` has the story.

**A child kept no log for an absent anchor.** A new leader goes by its predecessor's word on what to keep, and a child's first leader had none.
An anchor that crashed as its shard split came back to the parent by the log, but needed a whole copy of the child. With all spot going and no time for that, the child did not park.
A child now keeps its log from its birth, until its leader knows better. `TestAnAnchorThatMissedASplitReturnsByBothLogs` has the story.

**A member gives up the upper half before it has the child.** That is [open](bugs/missed-split-drops-a-half.md).

Each fix has a planted bug in `test/mutants/missedsplit_test.go`.

## Copying a half that is not merged

`BenchmarkMove` now sends a shard both ways. These are the processor times of both ends together, over TLS, in three runs on a saturated machine. So only the ratios mean much.

| Shard | As tables, ms | Row by row, ms |
|---|---|---|
| 40 MB, values of 1,040 bytes | 151, 142, 166 | 150, 154, 160 |
| 28 MB, values of 50 bytes | 99, 114, 124 | 301, 281, 311 |

Small rows cost about 2.7 times as much, which was still about 90 MB for a second of processor time. So it matters only where a rescue is bound by processors, and it was left.
The sender also reads the half through once before its first byte, to count the rows. That was not measured on a cold disk.
A half that has nearly all of its parent's rows has little garbage, so it may stay unmerged for long.

## What held

The last row was scripted. The others were only read, unless they say otherwise.

| Worry | Why not |
|---|---|
| A hollow replica counts towards three pools | Its log ends before any child's begins, so it acknowledges no append |
| It answers a read, leads, or is copied | Each is refused by name, and `recover` takes it for no witness |
| An old disk or a twin bears a child that counts | A child and a hollow replica take their parent's doubt, and carry its token, which a later admission fences |
| A crash before the checkpoint forgets a child's vote | The parent's commit is earlier in the same log, and a damaged log makes both blank |
| One half deletes or merges the other's tables | Each has its own references to the files |
| A mend that spans a split patches the child with the parent's rows | It waits until the split is stored, and the child is then damaged by itself |
| A backup reads the other half's stale rows | It scans only the hashes of the copy's depth |
| Cutting a layer changes the one that a checkpoint is writing | 9,000 random cuts of up to 32,000 rows, with writes after each, matched a map and left the original alone |
| A removed parent that is kept bars the child from the last machine | Both halves park there (`TestBothHalvesParkOnAMachineThatMissedTheSplitAndWasRemoved`) |
