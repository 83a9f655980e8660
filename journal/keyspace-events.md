# Keyspace events

## The problem

Order timeouts and Spring's sessions listen to `__keyevent@0__:expired`. Such events arise on every shard, so unlike [channels](pubsub.md) they cannot be placed.
And the sweep takes a slow step for each node every 400 ms, so by estimate a pass over a hundred shards of 40 MB takes hours. That is too late for a timeout.

## How events travel

Only the last option was built.

| Option | Verdict |
|---|---|
| Gateways subscribe at every node, and leaders send events from memory | Loses those of a leader that dies, and needs a connection from each subscriber's gateway to every node |
| Each write publishes in its own transaction | Every write would cross shards, and fail with its exchange |
| Rows of the shard, which a worker drains | Workers and transactions commit out of the order of their stamps, so a batch must first be sealed by one more write |
| **An outbox in the shard's ledger, which its leader sends on by errands** | Ordered by the log, in memory, and the exchange drops repeats by term and index |

A shard always sends to the same exchange, and a subscriber to an event channel listens at all 64. So each key's events keep their order, and no one leader carries the cluster's.
An errand finds a leader through the planner. A receipt names its sender, so later parcels go straight there.

When an outbox is full, events are dropped and logged. To refuse writes instead would let one parked shard stop a 64th of the cluster.

The setting is in each shard's ledger, so a write reads no row for it, and pays one comparison while it is off. `CONFIG SET` took 24 ms on 256 shards.

## Names

No command emits an event. The request notes each change of a key's own row, and a table names them by command. Only trims and new consumers of streams needed a line of their own.
The first seeded comparison with Valkey differed in `new` for `RENAME`, `COPY` and `RESTORE` over a key, and in `RESTORE` with a past time. Those were fixed.
`LTRIM` and `HSETEX` that change nothing still have no event here.

## Expiry

A heap in the leader would need a pass over the shard after every election. So while `x` is on, a write leaves an *alarm*: a row in order of time.
Deleting a key's old alarm would need a read, often from the disk. Instead a key gets one only when its expiry comes nearer, and one that rings early is set again. A session that is renewed on every request adds nothing.

One run on six nodes with 256 shards, one of which had 600,000 keys, on a host with a load of 88:

| | |
|---|--:|
| Lateness of 1,000 expiries: p50, p99, most | 19, 107, 132 ms |
| Events for 60,000 `SET`s | 60,000 |
| `SET`s a second from 50 connections, without and with events for each | 9,955 and 5,058 |

## What went wrong

Parcels were first written under session zero, with a floor so that their replies would be forgotten. Errands and riders of transactions use that session with the number zero, so an exchange's shard refused them as late.
Locks then stayed for a whole hold, in about 11 of 400 simulated runs. The first guess was a circular wait among trains. Parcels now have a session of their own, and the bug is planted.
