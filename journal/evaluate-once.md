# Only the leader evaluates, and applied rows wait in memory

## The problem

A write has to know the key's old state: its type, its expiry, a counter's value. If the log holds commands, all five
replicas read that from Pebble, and all must come to the same result in every release. And if each applied entry goes to
Pebble at once, its write stalls stop the thread that also answers pings.

## Options

| | Commands in the log | Changed rows in the log |
|---|---|---|
| Reads from Pebble for one write | 5 | 1 |
| Lua, random fields, a changed command | Must repeat exactly on every replica and release | Need not |
| Log bytes for `INCR`, or `DEL` of a large hash | The command | The rows, and the reply |
| Extra state | None | The leader reads through the rows that it has proposed |

We built only the second, so the comparison is an estimate from its profile. The leader's one read was 12% of a node's CPU
while loading fresh keys, so four more would have added about half. Evaluating on top of unapplied entries is sound because
an entry commits only with all those before it in the same leader's log.

Applied rows go into a B-tree for each shard. A checkpoint writes all trees as one table and ingests it, which also frees the
log. So Pebble has no memtable and no log of its own, a row written many times reaches it once, and "done" means durable.
That avoids the traps of ingesting over a memtable with the log off. The price is that we own the merging of layers for scans.

## What it cost that we did not foresee

- **Replies are in the log,** so that a retry gets the first one. The gateway sends a pipeline's commands on one key in one
  call, and a call with any write is a write, so the replies of its `GET`s were stored five times. With 1 KiB values and
  Zipf keys, 32 connections at depth 256 then served fewer operations (191,000 to 231,000 a second) than 4,096 without a
  pipeline (201,000 to 227,000). The gateway now answers a `GET` that directly follows a `SET` itself.
- **Hot rows vanish from memory at each checkpoint,** and Pebble took 5 µs or more to find one even in its cache. Leaders keep a plain map of rows read.
