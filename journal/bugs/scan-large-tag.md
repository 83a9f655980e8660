# `SCAN` fails at one large hash tag (open)

**Found by** a model-made test of the documented limits.

**How it showed.** With 300,000 names of 75 bytes under one tag, `SCAN 0 COUNT 100` gave `ERR the reply exceeds the limit` each time, so the database could not be listed. A narrow `MATCH` worked.

**Cause.** A cursor is a hash of a tag, so a page cannot end within one.

**Fix.** None. A cursor has no room for a place within a tag.

**What else was tried.** Nothing. Spending some of its bits on a hash of the whole name was proposed.

**Cost.** The names of one tag's keys must stay under 20 MiB.

**Test.** `test/faults/scan_large_tag.py`, which is expected to fail.
