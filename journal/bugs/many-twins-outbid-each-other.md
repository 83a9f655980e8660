# Several pairs of twins outbid each other without end

**Found by** a model tester of [the sealed admissions](../copies-never-elect.md), on real processes under checked traffic.

**How it showed.** Three to six machines had gone on from copies of their disks. After a power loss everywhere, their discarded originals were started beside them, at other addresses.
In 3 of 8 runs no shard was healthy 100 s later. With two pairs it was 1 of 8, where the pair that was left took turns as the planner. No answer was wrong.

**Cause.** There were two, which a story in the simulation told apart.

1. A discarded original does not know that it was replaced. Only a live majority could tell it, and the twins kept that from forming. So both processes of a pair stayed, "since a shard needs it". That failed 8 of 96 runs.
2. If the discarded originals started first, their witnesses took down their progress, and then called the true disks old. Those gave way, and the shards needed `--trust-copy` on stale disks. That failed 24 of 40 runs.

**Fix.** Twins compare their admissions. A doubtful replica is not needed if its twin has applied a later admission of its own disk, since the twin then holds all that it has promised. That field needs format 9.
And a node with no admitted replica reports its progress as a copy does, so that it is not held against the node's other disks.

**What else was tried.** One run in 600 still left a shard waiting. Two processes that had just been admitted gave way at once, while the leader was logging an admission that silenced a third.
A rule that an admitted process never counts on voters with twins made it far worse: 346 of 600 runs never settled, since whichever twin is heard is admitted just before it must decide.
Taking a twin that has given way for the operator's word was rejected on paper. The disk that stays may lack writes which that twin had helped to save.

**What is left.** That one run in 600. The shard waits for `--trust-copy`, as the status advises, and loses nothing.

**Cost.** A twin's answer lists its replicas twice.

**Test.** `TestDiscardedOriginalsGiveWayToTheirAdmittedCopies` is the story. `TestADiscardedOriginalGivesWayWithoutAMajority` and `TestADiskThatNoShardAdmitsClaimsNoProgress` each show one cause, with a planted bug. `many_twins_outbid_each_other.py` held in 8 of 8 runs.
