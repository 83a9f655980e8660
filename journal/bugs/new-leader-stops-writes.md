# A change of leader in a wave stopped writes for a whole copy

**Found by** a model tester, with `test/faults/waves/new_leader_stops_writes.py`.

**How it showed.** All voters of a 4 MB shard had notice, and the lead changed after the copies had begun. Small writes were refused for over 7 s.

**Cause.** Writers may be only a little ahead of the best copy. A new leader did not know where a fetch had begun, took the start of its own log, and so counted all of that as the writers' lead.

**Fix.** The fetching node says where its snapshot begins, in its [pledge](copy-lacks-the-writes-of-its-fetch.md). For a fetch that still waits in the queue, that moves on with each order.

**Cost.** None beyond the pledge's.

**Test.** `TestANewLeaderTakesWritesDuringTheLastCopy`, with a planted bug.
