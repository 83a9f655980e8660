# One full or hung disk blocked recover

**Found by.** A model-made test that followed up the leads of earlier ones.

**How it showed.** A machine that held no replica was `ailing`. `recover` failed with "no answer" each time, and refused to count that machine as lost (test/faults/recover/survivor_disk_blocks_recover.py).

**Cause.** Every machine that answered had to store the fence.

**Fix.** A machine with no copy of a shard to be rebuilt need not, and hears of the fence by gossip. No empty shard is recreated on an ailing one. For one that has a copy, the error says what to do.

**What else was tried.** Excusing only machines that say they are ailing. An idle one does not know that its disk hangs until the fence is its first write, and the script still failed.

**Cost.** A disk that hangs unnoticed delays the command by 15 s. An ailing machine with a copy still has to be mended or stopped, since it could otherwise forget the fence and vote with the lost.

**Test.** `TestAnAilingBystanderDoesNotHoldUpARecovery` in `internal/ops/admin`.
