# After `recover`, a majority that was only cut off confirms writes that vanish (open)

**Found by** a model-made test of the documented limits.

**How it showed.** Three of a shard's voters and a gateway were cut off from seven other nodes, and `recover` was run on the larger side. All 40 writes that were confirmed after it had ended were gone once the cut healed, and the status said healthy.

**Cause.** A leader needs only its own voters, and nothing can tell those of the recovery.

**Fix.** None. Until the cut heals, that side gets exactly the same messages whether `recover` ran or the other machines died, and in the second case [it must serve](dead-count-as-clocks.md).

**What else was tried.** No code. A lease would close it: refuse writes when out of touch with most of the cell, and have `recover` outwait that. But it stops the sound shards of a cell that has really lost half its machines,
and does not help an operator on the smaller side.

**Cost.** The operator must make sure that the machines are off. The lost writes stay only in the fenced machines' `replicas.aside`.

**Test.** `test/faults/recover_cut_off_majority.py`, which is expected to fail.
