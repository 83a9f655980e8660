# A shard held its writes for seconds despite notice, until a copy had ended

**Found by** `test/faults/upgrades/upgrade_by_replacement_stops_writes.py`, in 3 of 12 runs. It needs no upgrade: only a wave that takes three voters while a routine copy is on its way.

**How it showed.** One call took 2 to 5 s, and a few got `NOTAPPLIED`, as their shard was "overloaded".

**Cause.** While three voters are doomed, a write is answered only if each copy that is on its way pledges to store it. The pledge began at the index that the fetch had *asked* for, since its node never looked at what the source sent.
A traced fetch had asked for entry 198 or later, of a shard that had 351. Its leader could not send the entries from 198 on, so no write could be pledged, and it held them all for the 3.7 s of the copy.
Another asked for 246 of 325. That leader took the writers to be too far ahead of the copy, with the same result. Why those orders named such early entries was not traced. A new leader's does, so as to keep a copy that is under way.

**Fix.** A snapshot's state comes before its rows. Once a leader wants a pledge, the node reads the snapshot's index from that, and pledges from there. So it works under leaders of earlier releases too.
A snapshot that is earlier than the pledge is refused when it is installed, as before.

**Result.** With six runs at once on four processors, 2 of 18 failed before, and none of 24 after. The longest call then took 1.2 s.

**What is left.** Writers may still get only a sixteenth of the shard ahead of its first copy. That is by design, and on slow links it holds them until the copy ends.

**Test.** `TestAPledgeStartsWhereTheArrivingSnapshotEnds`.
