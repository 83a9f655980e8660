# Transactions across shards

Applications use a gateway as one Redis, and it was not one. `MGET` saw half of an `MSET`, until `MSET` across tags was refused instead. Rails' `write_multi` swallowed that refusal and kept the old
prices. A pipeline that saved an order and then queued its id let a worker find the id first. [The protocol](release-0.7/replication.md#transactions) is the result. This entry has what else was possible.

Counts of calls and entries below are exact. Times are from one machine that other jobs kept two to four times oversubscribed: six nodes, 256 shards, disks in memory. Only their ratios within a run mean anything,
and those vary by a third between runs.

## How to commit

| Option | Writes for two shards, and rounds before the reply | Verdict |
|---|---|---|
| Committed once all have prepared | 5, and 1 | The fastest. But a gateway could no longer release on its own word, a dead participant would block the settling of the others, and a backup would have to count prepares. Not built |
| The home prepares and decides in one write, last | 4, and 2 | A home that is down is found out only by the *decide*. That is then `UNKNOWN`, and the other shards' keys stay locked until the home is back. Not built |
| **All prepare, then the home decides** | 5, and 2 | Every failure of the first round is a clean `NOTAPPLIED` |

The price is the target of twice a single write's median: in four runs two tags took 2.06, 2.10, 2.17 and 2.35 times as long. The first option is the way to get well under two.

## Where locks live, and who settles them

| Option | Verdict |
|---|---|
| A row for each lock | Every command on one tag would look up one more row, on the disk if it is cold |
| In the key's own row | Free to check, but a prepare would log the old value again, and a new leader would have to scan for its locks |
| **In the replica's state, beside the remembered replies** | One test for nil. Snapshots and checkpoints carry it already |

| Who settles | Verdict |
|---|---|
| The gateway that meets the lock | Older gateways could not, every plain call would need the logic, and nobody would remove a record or settle before parking |
| A router inside each node | In a wave, hundreds of nodes would fetch every cell's routes at once |
| **Errands between leaders** | A few small messages, only for a transaction that is overdue. In 20 kills of a gateway with eight writers, all their keys were read again after 0.51 to 0.60 s |

A home must refuse a prepare that comes after it has answered "never heard of it". Tombstones need a deadline, and so a clock. One number, the horizon, needs none. It costs a retry to the rare transaction
that is older than an aborted one and has yet to reach its home.

Locks taken in the order of shards cannot deadlock, but a pipeline over 250 shards would take up to 250 rounds under contention. With ranks the oldest takes all at once.

## Commands that need several shards' keys

Moving whole keys to one shard is simple, and would fail for `LMOVE` from a queue of a million jobs. Sending each `redis.call` to its key's shard costs a round for each call. So commands run on an image that is
filled as they miss rows. `LMOVE` from a list of 400,000 elements, or a script that pops from it and removes from a set as large, moves under 64 KiB.

The first rule read ahead of each missed row. It did not help: members lie by hash, and tree nodes by a varint. On keys of 100,000 members, a script of 5,000 pops, one of 300 dependent lookups and a `SINTERCARD` all ran out
their hold. Fetching a collection whole after five rounds, or at many misses, ended them in 0.3 to 1.2 s. A script that makes thousands of dependent steps through a collection over 12 MiB can still get `NOTAPPLIED`.

## Pipelines

A batch is a transaction, so 1,000 writes to 256 shards take about 500 calls, and took 1.2 to 1.7 times as long as unordered. That was the easy case. The guess that it would do for all was wrong twice.

**One shared connection,** at 1,000 requests a second. A batch of three took 7 writes and two rounds, so the next batch was larger, and it settled at about ten. The median was 8 to 11 times the unordered one, and p99
3 to 5 times. Going one by one while that is no slower than a transaction made them 1.4 to 2.4 and 1.2 to 3.3 times. The target for p99 is two, which it met in one run of five.

**Many connections on the same keys:** 16 of them, 20,000 keys, 70% reads, in thousands of requests a second.

| After a conflict, a batch | Zipf, 32 deep | Zipf, 256 deep | Uniform, 256 deep |
|---|--:|--:|--:|
| Waits its turn | 1.4 | 2.3 | 0.9, with errors |
| Is broken up | 3.2 | 5.8 | 5.2 |
| **Joins a convoy** | 15 | 73 | 38 |
| (Unordered, on Zipf keys) | 27 to 52 | 112 to 133 | |

Every batch held the hottest key, so they ran one at a time, and each loser wasted a prepare and a release in every shard. Order needs no isolation between connections, so theirs can be one transaction. The last row
also keeps large replies of prepares out of the log. Gateways still take turns among themselves, which was not measured.

## Mistakes that the checks found

| Mistake | Found by |
|---|---|
| A home's leader sent commits for a record at the end of its own log. It had been deposed, its successor aborted, and an element was in two lists | The simulation, in 1 of 22,882 seeds. The written protocol said "saved", and the code did not. Story `settling_from_saved_state` |
| A prepare that was woken to give way met a younger holder first, and was woken again without end. The node froze | The table above, within seconds. Story `lock_behind_two_holders` |
| A shard's bytes were counted from the rows in the image, but some commands delete rows unread | Comparing 16 shards with one, on random commands |
| A step that waited at a fence could wait for a write that waited for its own locks; a home that was down kept the other shards locked for a whole hold | A model-made review of the protocol, before the code ran |
