# A write that was given up while it waited at its leader overwrote a later one

**Found by** a model-made reading of the fix for [late writes through another gateway](late-write-other-gateway.md).

**How it showed.** A client closed its connection while its `MSET` waited for a transaction's lock on one of its keys, and wrote another of them through a second gateway. The old value came last in 8 of 8 tries.
So it did for a script that waited for a worker, and for one that lost its run to the new write.

**Cause.** A leader asked whether a write was overtaken only as it took it. A latch or a lock keeps the order of one row, so writes of the others passed it while it waited.

**Fix.** The leader asks before each evaluation, and after a light job's too (`replica/overtaken.go`). A slow job is not asked after its run, so no run is thrown away for this. It runs again anyway if one of its rows has changed, and is asked then.
A write now overtakes others from when it is logged. Counting it from when it was taken would have each write in a latch's queue send back those ahead of it.
A node keeps the claim of the last job that it sent back, for that job's next attempt. Without it, the attempt would lose another run.

**The second fix.** A write that changed nothing, such as a `DEL` of a missing key, did not stop a slow job that was already running. The job now keeps the rows that writes read during its run (`serve/looks.go`),
and goes back if it is overtaken and changes one of them. Its claim then holds back the writes that read what it changes, so failing `SETNX`es cannot starve it. No leeway changed.
Two simpler rules were not built. Asking every slow job after its run would make each run twice on a busy tag. Counting every read as a change would make scripts that share a key of settings lose runs to each other.

A node kept only the last claim that it had sent back, so of two such jobs one began anew. It now keeps each for a second.

**Cost.** A write that waits while a later one of its group of tags lands takes one more round trip, and loses its place in the queue for a worker. A light job may be evaluated twice.
Loads of scripts, transactions and `INCR`s on one tag through three gateways differed by no more than their runs did from each other, which was up to a factor of three on shared cores.

**Test.** `TestAWriteThatIsOvertakenWhileItWaitsGoesBackToItsGateway`, `TestASlowJobIsNotSentBackForWritesThatWaitBehindItOrSpareItsRows`, `TestAJobThatIsSentBackKeepsItsClaim`, `test/faults/late_writes/given_up_while_waiting.py`. For the second fix, `TestARunningScriptGoesBackForALaterWriteThatChangesNothing` and `TestJobsThatAreSentBackTogetherEachKeepTheirClaim`.
