# An empty queue filled its machines

**Found by** a model tester of [the fix that made pops patient](pops-lose-jobs-in-a-stall.md).

**How it showed.** Jobs of 50 KB passed through one list at 5 MB/s. The list never held more than one. After 29 s machines of 100 MB were full, and refused every write for 100 s.

**Cause.** A pop's token records its reply, which is the job. It stayed for two minutes, though its gateway had long answered.

**Fix.** A dated token now lives for 18 s, and gateways say every 3 s which are settled. One that is not settled stays, as before. The token of a write whose client has timed out is settled a minute late, for its resend's sake.

That alone was too little: an attempt stays valid for 12 s, so no token can go much sooner, and the machines were full after 21 s.
So from format 9 a gateway also has the shard drop a recorded reply of over 4 KiB as soon as it has answered. The rest of the record stays.

**What is left.** A queue of smaller jobs needs room for about 20 s of them.

**Cost.** One more write for each such reply. And a gateway makes one every 3 s to each shard that has had a patient write, where it was every minute.

**Test.** `TestASettledPopsJobLeavesItsShardSoon` and `empty_queue_fills_its_machines`.
