# A short stall ran BullMQ's jobs twice, and lost events of socket.io's sharded adapter

**Found by** a model tester, on real processes. Release 0.8 has it too.

**How it showed.** After a stall of 3.5 s, 4 of 40 finished jobs ran again, and 34 of 100 events were lost with no error. On a paused Valkey neither happened.

**Cause.** Neither was among the libraries [whose commands wait](workers-quit-in-a-stall.md), and neither tries again after an error.

**Fix.** BullMQ's worker is known by its scripts that name the queue's `:stalled` key, and the adapter by `SPUBLISH` on its channels.

**What failed.** With that alone, a worker with 50 jobs at once fell from 603 to 279 a second, or from 384 to 66 without a tag. Each script with a token ended its call, in case its reply was too large to record and it had to go again without one.
Such a reply is now a limit on the whole request, so nothing behind it runs. From format 7 on, scripts therefore share calls.

**Cost.** A token's row for each such script. These are jobs a second, in two runs each on a crowded machine:

| Queue | Jobs at once | Before | After |
|---|--:|--:|--:|
| With a tag | 1 | 207, 252 | 223, 212 |
| With a tag | 50 | 603, 617 | 615, 611 |
| Without | 1 | 73, 78 | 89, 73 |
| Without | 50 | 384, 396 | 305, 335 |

A new gateway of a cluster that is still at format 6 gives each script its own call.

**Test.** Two more cases of `TestEachLibrarysPipelineOutlastsAStallAndAppliesOnceInOrder`, `TestAWorkersReplyThatOutgrowsItsTokenKeepsItsPlace` with its plant, and `test/faults/workers/short_stall_reruns_and_drops.py`.
