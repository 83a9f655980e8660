# A fence held up reads of other tags, and its own reads were slow to fail

**Found by** a model-made test of the core under faults.

**How it showed.** After one `UNKNOWN`, a parked shard refused `MGET` and `EXISTS` of other tags. And while a shard was down, every read of the fenced key took 4 s to fail, and its neighbours 0.2 s.

**Cause.** A read of several tags waited for every given-up write to its shard. A call at a fence took no notice of the shard's refusals.

**Fix.** Such a read names its tags, and waits only for those. When a shard that has failed for a whole hold refuses a write, the reads that have waited 200 ms for its fence fail too, and count towards the outage that a pipeline shares. The parked case had already stopped showing once [a parked shard could save a fence](parked-fenced-read.md).

**What else was tried.** Failing those reads at the first refusal. That refused a read just after the voters had returned, before they could answer a ping (`TestACommandThatWaitedThroughAnOutageGetsNoHoldOfItsOwn`).

**Cost.** Eight bytes for each key of a command across tags.

**Test.** `TestAReadOfSeveralTagsNamesThemAll`, `TestAReadOfSeveralTagsWaitsOnlyForThose`, `TestAFencedReadOfAFailingShardFailsFast`; `test/faults/late_writes/fenced_read_waits.py` and `parked_mget_of_other_tags.py`.
