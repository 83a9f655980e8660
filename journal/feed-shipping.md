# Shipping changes

## The problem

One process must put the changes of up to 200,000 shards into one order, with whole transactions, and store 180,000 of them a second. It may die at any step, and a second one may run beside it.
[Replication](../docs/replication.md#the-feed-of-changes) has the argument for the order, and [feed-formats.md](feed-formats.md) the files.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How does it fetch? | One read for each shard and second, through the ordinary router, which a quorum confirms | One request for each node. It would cost idle shards less, but needs its own rules for leaders, moves and splits. And without a quorum's word a deposed leader could vouch for a time that it knows nothing of |
| When is a part of a transaction lost? | When a later fetch of its shard shows neither the part nor its locks | After a timeout, which makes false gaps of slow shards. Only a shard that says nothing for 30 seconds is given up on |
| How does a recovery show? | The shard's numbers leap | A message to the shipper, which could be lost |
| What is the ordering made of? | A package with no clock, goroutine or file: `ops/feed/order`. The simulation and a test against a model drive it | |
| A quiet cluster | A segment each second, even an empty one | One every few seconds, which showed a lag of three seconds, and made a spare wait longer |
| Is the work divided? | No. One shipper carried 165,000, 265,000 and 367,000 changes of 1 KiB a second into a directory, counted from its start. So one run of three missed the aim | Several shippers by range of hashes, which would have to agree on transactions |

## Not measured

The rate into S3, which takes a large segment in parts at once. A round over 200,000 shards: at 40 µs each it would cost the nodes 8 cores in all. An outage of an hour on real processes.
