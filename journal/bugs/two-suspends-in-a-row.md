# After two suspends in a row, a leader ended a new lifetime early

**Found by** the simulation, with seed 17995113575023 at `0b9cb8f1`.

**How it showed.** A key with 1.8 s to live was gone after 0.2 s.

**Cause.** The leader woke, asked for the time, and was suspended again with its counter stopped. The answers waited 3.8 s. Such a gap voided earlier questions only on a node that was sure, so it took them for current.

**Fix.** Every gap voids them, also if the monotonic clock has not moved at all.

**Cost.** One more census.

**Test.** `TestTwoSuspendsInARowShortenNoLifetime`.
