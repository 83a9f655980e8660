# A script on two shards got a TIME that another script had

**Found by** a model-made test, before transactions across tags were released (`test/faults/clocks/script_time_across_tags.py`).

**How it showed.** A rate limiter named its members by `TIME`. Some callers ran it on two keys and some on one of them, and that one ended with fewer members than calls.

**Cause.** A script on several shards read only its home's clock, while scripts on the other shard read that shard's.

**Fix.** Each shard reads its clock when it locks the keys, and the script gets the latest of those readings. Each shard whose rows it changes moves its clock past that time before it frees them.

**What else was tried.** Nothing.

**Cost.** None. Scripts that share no declared key can still get the same time, if one of them is on several shards. To rule that out, it would have to stop all of a shard's scripts while it runs.

**Test.** `TestTimeRisesOnAKeyWhicheverShardIsTheHome` in `internal/redis/txn`.
