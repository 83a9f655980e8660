# A second region

## The problem

A cluster in another region must take over with nothing lost if that is planned, and with a named loss and whole transactions if it is not. Any process may die at any step.
[Replication](../docs/replication.md#the-feed-of-changes) has the argument, and [the manual](../docs/regions.md) the steps.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| How do changes reach the shards? | Through the pact that a follower of Redis has: a runner, a position in each shard, and a shut door. Records count their own positions, so a rerun repeats none | `restore --until` again and again, which rewrites whole keys for each edit, and lets keys expire between two runs |
| Where is a record applied? | In the shard, by the function that `restore --until` runs in memory (`command/records.go`) | To turn each into Redis commands. Tokens, and a rename across databases, have none |
| An edit of many members | One change that checks that the key exists, and one for each command | One change, which could pass a request's limits: the source wrote the head once, and the edits write it each time |
| Whole transactions at a cut-over | Open only between two segments | Transactions across the second cluster's shards, for readers that it hardly has |
| A base over old keys | Check all its files, overwrite, and then delete what has an older stamp, tokens and scripts too | To empty the cluster first. A token that stayed would vouch for a write that a recovery had lost |
| Loading a base side by side | All its changes share one position, since each replaces a whole key | One sink. A base is in hash order, so that fed one shard at a time |
| A gap in one shard | At first, to stop everything before it. Now [a sieve](bugs/gap-costs-a-region-more.md) | To go on with all of the other hashes, which tears transactions |
| Who writes a planned end? | Whichever shipper is active, once it sees that every shard is shut. `backup --cut-over` shuts them, and is then a spare shipper | The cut-over alone. It would have to win a segment from a live shipper, and loses every time once its start takes over a second |
| When is all shipped? | When each shard has answered a fetch that was sent after the shutting was seen | When `Through` passes the time of the shutting, which compares two machines' clocks |
| The way back | A retired shard may begin a follow though it has keys | To empty it first, which a shut cluster refuses |
| The follower's own `recover` | It keeps the shards' recoveries from before its base, and compares them before it opens | To trust the positions. A shard that goes back a little keeps its pact, and would miss changes in silence |
| A spare follower | It waits for 5 seconds of silence | The later takes over at once, as with Redis. Two under supervisors would then restart each other's base for ever |

## Traps that were seen in the design

- A supervisor restarts an old shipper after the way back. It finds a forced end, and would shut a live cluster. So it does that only while the shards still keep their changes for that very feed, and `lost/` has no end.
- It restarts an old follower on a cluster that has been retired since. That would put an ended feed's keys over newer ones, so it needs `--afresh`.
- A gateway's own tokens are in the feed. No gateway would ever settle them in the second cluster, where they would stay for a day, so they are left out.

## The rate

The aim is 180,000 changes of 1 KiB a second through one follower. `BenchmarkFollower` in `ops/backup` has 2,048 shards that answer after 10 ms and keep nothing. On four shared cores, one run each:

| | Changes a second |
|---|--:|
| At first | 115,000 |
| With buffers of the right size, no second encoding of an entry, and the next segment prepared while the last is written | 286,000 |

The two changes were not measured apart. Into a real cluster of six nodes on one host, the first version wrote 49,000 to 79,000 a second, with 22 µs each in the follower and 86 to 111 in the cluster.
Clients wrote 45,000 to 50,000 a second into such a cluster on ten cores. So that cluster is the limit, and the work is not divided. No cluster that takes 180,000 was tried.

**A larger cluster did not bear that out.** With `bench/feed region --nodes 24 --shards 512 --seconds 8` on 32 quiet cores, two runs gave 57,000 and 97,000 a second. The follower used about 1.5 cores and the cluster 9, so neither lacked processors.
The cause was not traced. The guesses are the one disk that all nodes sync to, and that each segment waits for its slowest shard. So the aim is shown only against shards that keep nothing.

## What is left

A base passes through the follower, and starts over after a kill. For terabytes the nodes should load it, as they do in a restore, and a gap should reload only its own hashes.
`--abandon` on a retired cluster does not stop a shipper that has already seen the door shut from ending the feed as planned. The manual says to stop the shippers first.
