# Request tokens

## The problem

go-redis, ioredis, redis-py, Lettuce and redis-rb send a command again when its reply is lost. To a gateway that is a new command, so an `INCR` counts twice.
In `test/faults/libraries/resent_orders.py`, four ioredis clients without tokens had 21 writes apply twice over 12 killed gateways. The gateway's own session numbers end at its edge, and die with it.

## Where the token goes

A library resends the same bytes on a new connection, perhaps to another gateway. So nothing that belongs to a connection can carry it.

| Option | Verdict |
|---|---|
| A command that sets a token for the next one | The resend may be of the second alone, which then runs bare |
| A client name and a counter, as in Raft's sessions | No library sends them, and pools share connections |
| A script that we ship, which keeps the reply in a key | Needs no change to the store, but cannot wrap `MULTI` or another script, and its keys show in `SCAN` and `DBSIZE` |
| An option on each write | Every write to change, and variadic ones have no room for one |
| **A wrapper, `ONCE token command`** | Chosen. Every library can send a raw command. Queued without a command, it covers its `MULTI` |

Only the wrapper was built.

## Where the record goes

The table of replies that a leader keeps for gateways is in memory, is bounded in seconds, and would have to be divided by a split. A row needs nothing new: it is written in the same entry as the
changes, and moves, locks and the sweep know it already.

A hidden seventeenth database looked free, since every path knows keys. It fails on names: a key's hash follows from its name, and a tag such as `a}b` cannot be spelled in braces.
So the record is a head of the class that restores use, at an explicit hash. An earlier release's `backup` passes over that class. Among the scripts, a token of 39 bytes would have passed for one.

**Which hash.** At the token's own, every request would be a transaction across shards. At the first key's, a program that builds a `MULTI` from a map could repeat it in another order, and apply it twice unseen.
At the lowest hash of its keys, a program whose retry adds a key could. So it is stored at the first key's, and looked for at every tag of the request. Only a request that does not name that first tag misses it.

**Across shards** a request with a token runs on an image, as a script does. Running each shard's share in place is cheaper, but no shard would have the whole reply to record.
A transaction's watches are checked on the image too, after the token. Checked first, in each shard, they would answer a repeat with nil, since the first run has changed the keys.

## What is recorded

Errors are, so the first answer is final even if an earlier attempt is still on its way. Three are not, since the caller must be able to go on with the same token: `NOSCRIPT`, a broken `WATCH`, and a limit on the whole request.

A script counts as its SHA-1. A digest of the plain words would take `EVALSHA` at a gateway that knows the source, and at one that does not, for two requests.

A reply that is too large to record refuses its request. To apply it and drop the reply would lose what an `LPOP` had taken.

A reply is kept in the protocol of its first run. RESP3 cannot be made from RESP2 without knowing the command, so a repeat in the other one gets a number, status or error as it is, and otherwise an error which says that the request has run.

`FLUSHALL` forgets tokens, and a restore brings back those of its backup. Otherwise, orders that were replayed after a restore would be skipped. A restore by pattern takes none.

## Cost

One evaluator on rows in memory, three runs on a busy machine: an `INCR` takes 1.0 to 1.1 µs, and 4.0 to 4.7 µs with a token of 36 bytes. Its rows grow from 17 to 99 bytes.
At 10,000 such writes a second and ten minutes, that is 0.5 GB for each copy. A write without a token pays nothing, but that `EXEC` looks at each command's name.

Six nodes and 32 connections on one overloaded machine, three runs in turn, in thousands of writes a second:

| `INCR` | Plain | With a token |
|---|--:|--:|
| Of random keys | 11.3, 7.8, 8.8 | 9.3, 6.5, 7.4 |
| Of one key | 12.3, 12.3, 11.3 | 4.3, 4.3, 4.9 |

By reading, a new token is never in the cache, so each such write visits a worker while it holds its key's latch. One key's writes then go one after another. Looking the token up before taking the latch was not built.

## Tests

`TestOrdersThatAreSentAgainApplyOnce` resends orders through both gateways of the simulation amid its stories. It caught a token that is not recorded across shards in 40 of 40 runs, a transaction that leaves no record in 40, and a life of one second in 12.
`TestOrdersApplyOnceAmidAnyFaults` does so under fleets and faults that are drawn as for any seed, and passed 400 runs. At first two of 400 failed a story's count of the bytes that a large value takes,
since the customers did not rest for it as other clients do. No order was miscounted. Ordinary seeds send no tokens. `resent_orders.py` had 70,802 orders with a token apply once each.
`tokens_outlast_their_machines.py` repeats orders after a restart, on new machines and after a restore. In an upgrade from `ce999f9`, run once, `ONCE` was refused and its `MULTI` discarded until the last node was new.
