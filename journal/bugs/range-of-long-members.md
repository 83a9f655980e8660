# A range of few, long members could not be removed

**Found by** a model-made test of the clients (`test/faults/transactions/range_of_long_members.py`).

**How it showed.** Removing 3,900 members of 8 kB from a sorted set passed the limit on bytes written. Removing 4,100 worked.

**Cause.** Only a range of over 4,000 members was detached. A smaller one deleted a row for each, whose key has the whole name.

**Fix.** A range whose names have over 2 MiB is detached too.

**What else was tried.** Nothing.

**Cost.** A range of 129 to 4,000 members of a large set is read twice. In a script across shards, `LTRIM` of up to 4,000 long elements still reads them, and can pass the 12 MiB.

**Test.** `TestARangeOfFewLongMembersIsRemoved` in `internal/redis/command`.
