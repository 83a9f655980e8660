# A fleet with full disks cannot be backed up beside transactions (open)

**Found by** a model tester, on real processes. It is open.

**How it showed.** Every shard served, and clients deleted two keys in each `DEL`. The backup lost three cuts, and exited with 1. No data was lost.

**Cause.** By reading: a node that is short of disk drops every snapshot that it keeps for a cut, so that no backup stops writes. A snapshot holds on to the tables that compaction replaces.

**Not fixed.** Only the error changed: it now names the causes. Keeping the snapshots would let a killed backup hold, for a day, the space that the deletions are to free. A fix needs to know how much each snapshot holds back. Nothing was run.

**Test.** `test/faults/full_fleet_has_no_backup.py`, an expected failure.
