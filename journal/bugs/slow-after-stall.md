# Deep pipelines crawled for up to 15 s after a stall

**Found by** a model-made test of the gateway, which saw it once.

**How it showed.** Four clients sent ordered pipelines of 1,000 `SET`s on the same 100,000 keys, and three of six nodes stalled for 2 s. After one stall in three or so, no pipeline ended for another 3 or 4 s (`test/faults/pipelines/slow_after_stall.py`). It needs connections that share keys.

**Cause.** A convoy that waits 400 ms for a shard is dissolved, and its batches are broken up, down to one command. They stayed so for eight times as long as they had taken, which is meant to bound the work lost to conflicts. A stall counted as such work,
and each further conflict added to it: a trace showed 15.4 s.

**Fix.** Batches that were broken up for crowding grow again after a second at most (`txn/stream.go`). Those whose replies were too large keep the old rule.

**What else was tried.** Nothing.

**Cost.** None measured. Keys that stay crowded across gateways are tried with larger batches each second.

**Test.** `TestBatchesGrowAgainSoonAfterAStall`. The script shows it only in some runs. In one with the fix, the first second after each of five stalls had 23,000 writes or more, of a usual 32,000; without it, two of five had none.
