# A shard stayed down with one hole in four replicas, and the fifth behind (open)

**Found by** a model, while it wrote `TestAMendWaitsForASourceThatIsBehind`.

**How it showed.** With checkpoints at 256 bytes and values of one byte, the simulated shard was unavailable two minutes after the faults had ended. The test has 4 KiB and 200 bytes, and heals.

**Cause.** Not traced. The log may have been trimmed past the sound replica.

**Fix.** Not tried.

**Test.** None yet.
