# A shard rebuilt from a copy with a bad block stays down (open)

**Found by** a model-made test of the core under faults.

**How it showed.** `recover` chose a copy with a flipped bit that nothing had read yet. The shard served nothing, beside three sound copies, and a second `recover` said that no shard needed rebuilding.

**Cause.** The only voter cannot be copied, and cannot be mended from kept copies, which have applied less than it. The plan skips every shard with a leader.

**Fix.** None yet.

**What else was tried.** A replica reported that it had been the only voter ever since a recovery. If it was unreadable too, a second `recover` rebuilt the shard from the best readable copy. Every key was then served, in 5 runs of 5.
But in both runs that looked, the shard was not healthy 40 s later, with a copy that did not end. The cause was not found, so the change was taken back. The first rebuild's leader and its empty learners are suspects.
The configuration alone cannot tell such a voter: it looks the same once the shard has served and parked there again.

**Cost.** The operator must stop that node and give it up too, and the status does not say so. No copy is deleted meanwhile.

**Test.** `test/faults/recover_from_bad_block.py`, which is expected to fail.
