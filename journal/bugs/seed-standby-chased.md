# A standby that had just stopped taking entries was promoted, and its shard stalled

**Found by** four of about 10,000 seeds, such as 33390407 at `d081d96`.

**Cause.** A member counts as behind after a second. A lazy one's entries and acknowledgements wait for frames, which made that 1.6 s. It answered the muster, and two other voters lagged too.

**Fix.** A muster does not count a member that has been chased for entries and has yet to acknowledge them.

**What else was weighed.** Demanding the whole applied log of every new voter would hold each busy shard's promotion for its lazy acknowledgements.

**Test.** The story `standby_promoted_as_it_falls_behind`.
