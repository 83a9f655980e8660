# Several pairs of twins outbid each other without end (open)

**Found by** a model tester of [the sealed admissions](../copies-never-elect.md), on real processes under checked traffic.

**How it showed.** Three to six machines had gone on from copies of their disks. After a power loss everywhere, their discarded originals were started beside them, at other addresses.
In 3 of 8 runs no shard was healthy 100 s later. With two pairs it was 1 of 8, where the pair that was left took turns as the planner. The build from before the seals failed one of two such runs too.

**Cause, from the logs.** Both processes of a pair stay, "since a shard needs it": the other voters are twins too, so none is admitted for long enough to carry a shard. The cell hears only whichever has last outbid the other.
A discarded original does not know that it was replaced, so it does not count itself as a copy, and its witnesses may then take the true disk for old.

**Cost.** Shards are down until an operator stops one process of each pair. That healed two runs of three. In the third one shard still waited, probably since it had admitted most of the stopped processes. No answer was wrong in the runs that ended.

**Test.** `many_twins_outbid_each_other.py`. `old_disks_under_load.py` plays the same with one pair.
