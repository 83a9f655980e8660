# Lookups of long members took a script past its limit

**Found by** a model-made attempt to break [the fix for intersections](intersection-of-a-large-set.md).

**How it showed.** A script looked each member of one set up in a set of another shard. With 4,000 members of 1,000 bytes in each, it was told that it exceeded 12 MiB, also at `3913ea9`.
Since that fix, a paged scan of two sets of 5 MB was too.

**Cause.** A lookup costs the image its key three times. A collection was fetched whole if it had at most 1 KiB for each lookup, so with longer members it never was, even when all of it was wanted.

**Fix.** It is also fetched whole if what the image lacks of it is less than this round's lookups would add even if they found nothing.

**What else was tried.** Allowing twice that served the same calls, and would fetch more than the lookups do. The first fix counted each lookup as finding its row. A model-made attempt to break it looked up absent members, and a script that had fitted was refused.

**Cost.** None: it fetches no more bytes. With the first fix, in a grid of 96 such calls on a busy machine, 9 ran out of time, against 10 at `3913ea9`. Those had short members, and most had small pages. The README lists them.

**Test.** `TestLookupsOfLongMembersTakeNoScriptPastItsLimit`, `TestLookupsOfAbsentMembersFetchNoLargerSetWhole`; `test/faults/transactions/absent_lookups_fetch_whole.py`, and `paged_join_refused.py`, with and without `WHOLE=1`.
