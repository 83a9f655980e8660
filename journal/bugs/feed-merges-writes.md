# The feed omitted confirmed writes, with no fault and no gap

**Found by** a model tester, on real processes.

**How it showed.** Four services each set an order's state in a `MULTI` across tags. 54 to 65 of 200 confirmed states had no line. A pipelined `SET placed`, `SET paid` lost `placed` every time, and `SET`, `DEL` left no line at all.

**Cause.** A shard made its records once, at the end of a call, with one record for each key. A call may hold a connection's whole pipeline, or a train of many clients' transactions.
The feed's checkers compared only final values, which were right.

**Fix.** A shard makes records after each client's request. In a train the gateway marks where each request ends, from format 9 on. The records of a key that several of its requests write are staged with the transaction.
[feed-capture.md](../feed-capture.md#one-record-for-each-request) has the options.

A cluster that follows another store had the same fault in its own feed, since one command applies a whole batch. There 8,978 of 9,166 states had no line. It now captures after each change.
If a batch's records are too large together, the shard refuses it, and the follower sends its halves.

**Cost.** A batch that writes one key *n* times ships *n* values, where it shipped one. A train's mark is one byte for each request and shard, also with the feed off.
Trains are still merged while the cluster is below format 9, and by gateways of 0.10.

**Tests.** `TestEachRequestOfABatchHasItsOwnRecord`, `TestEachRequestOfATrainHasItsOwnRecords`, `TestAFollowersOwnFeedHasEachWriteOfItsSource`, `feed_omits_confirmed_writes` and `followers_feed_omits_writes`.
The simulation with `-feed` and `feed_meets_everything` now require exactly one record of every confirmed state of some hot keys. The planted bug "a train's requests share their records" shows that the first can fail.
