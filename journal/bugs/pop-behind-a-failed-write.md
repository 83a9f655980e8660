# A pop that shared a call with an ordinary write lost its job

**Found by** a model tester of [the fix that made pops patient](pops-lose-jobs-in-a-stall.md).

**How it showed.** One ioredis connection sent `LPUSH emails` and `RPOP emails` through three stalls of 4 s. 29 jobs were gone. A `MULTI` of `RPOP` and an `HGETALL` on another tag lost jobs too.

**Cause.** The two commands shared a call, whose outcome was unknown. The push failed, and the pop was refused for being behind it, though it had applied. The transaction had no token, since it read a whole collection.

**Fix.** Such a pop asks the shard about its own token (`conn/inquiry.go`). If it has applied, it is sent again and gets its recorded reply. If not, the question has spent the token, and it gets `NOTAPPLIED`.
To send it again unasked would let it apply behind a failed write. To keep pops out of such calls would leave two commands in each. A transaction that pops gets a token even if it reads a few collections.

**What is left.** The pop can get `NOTAPPLIED`, as any write behind a failed one does.

**Cost.** Up to two more calls for each such pop.

**Test.** `TestAPopBehindAFailedWriteGetsItsJobOrLeavesIt`, `TestNoCommandTakesAJobBehindAnError` and `pop_behind_a_plain_write_loses_a_job`.
