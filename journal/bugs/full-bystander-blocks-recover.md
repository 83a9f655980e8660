# An idle machine with a full disk blocked `recover` once

**Found by** `test/faults/recover/survivor_disk_blocks_recover.py`, on a crowded machine, after teams and anchors came.

**How it showed.** `recover` said "fence on od1: no answer", though that machine was meant to hold nothing. Once its node was stopped, as the error advises, `recover` exited with 0.
It did not show in 11 more runs, four of which had pauses between the deaths.

**Cause.** Not traced. Either the machine had a replica of the shard, or no machine answered the fence. In 17 of 17 fresh clusters it was given none in its first two seconds.
`hasPart` counted even a replica that still waits for its first copy.

**Fix.** Such a replica no longer counts. An on-demand machine is given anchors, so it may well have had one on its way. That this was the cause is not shown.
A machine that does have a copy must still store the fence, or be given up.

**Cost.** None.

**Test.** `TestAReplicaThatAwaitsItsFirstCopyNeedNotStoreTheFence`, and that check.
