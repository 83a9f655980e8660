# A standby that had just stopped taking entries was promoted, and its shard stalled

**Found by** four of about 10,000 seeds, such as 33390407 at `d081d96`.

**Cause.** A member counts as behind after a second. A lazy one's entries and acknowledgements wait for frames, which made that 1.6 s. It answered the muster, and two other voters lagged too.

**Fix.** A muster does not count a member that lacks entries from over half a second to a second ago.

**What else was tried.** Leaving out only members that had been chased. A late acknowledgement of an earlier entry puts that off too, as seed 901239 at `f26e20a0` showed.
Demanding the whole applied log of every new voter would hold each busy shard's promotion for its lazy acknowledgements.

**Test.** The story `standby_promoted_as_it_falls_behind`.
