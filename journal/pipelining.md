# Pipelines in the gateway

## Problem

Commands on one key must apply in order, but calls to a shard are retried one by one and have no order. So a command
must wait for the one before it. With Zipf keys, a deep pipeline has dozens of commands on the hottest key, and waiting
for each in turn makes the pipeline as slow as that many commits.

## Options

`BenchmarkPipeline` in `internal/driver/gateway`: 32 connections, 70% reads, Zipf keys, one gateway with three processors, five
nodes on the same machine. One run each, while other work kept the machine busy. Operations a second, and the gateway's
CPU for each:

| A connection has in flight | Depth 1 | Depth 32 | Depth 512 |
|---|---|---|---|
| One command for each tag | 32,000, 55 µs | 105,000, 11.6 µs | 148,000, 8.6 µs |
| One call for each shard, with all that queued | 30,000, 61 µs | 193,000, 6.5 µs | 537,000, 2.7 µs |
| One call for each tag, with all that queued | 34,000, 53 µs | 209,000, 6.1 µs | 575,000, 2.7 µs |

Sending a queued run as one request is worth a factor of two to four. Grouping by shard makes fewer calls, and was
expected to win at depth 512. It did not, though the gap is within the noise. It also makes a read wait for a write to
another key and puts its reply in the log, so the gateway groups by tag.

## Replies of unknown size

A run that holds a write has its whole reply stored in the log. And 1,024 pipelined `GET`s of 4 MiB each are a few
kilobytes that ask for 4 GiB. The gateway cannot know a reply's size, so the shard decides: it takes back the command
that would bring a reply over 64 KiB, and stops. The gateway sends the rest again. A command that is too large by itself
goes alone, once it is next to be answered. Pipelined large values are therefore fetched one at a time, and evaluated twice.

The first version stopped reading a client that held too much, but went on fetching the large replies already in its
window. Those now wait for the client to read too.

The limit on unread replies is 64 MiB and not a socket buffer's worth, because go-redis and redis-py write a whole
pipeline before they read any of it. With a small limit, both sides would wait for ever.

## Many deep pipelines

With 300 connections of depth 1,000, `valkey-benchmark` stopped at once on `NOTAPPLIED`: each connection was within its own
window, and together they passed the dispatcher's 65,536 calls. Now windows shrink to 4 while a quarter of that is in
flight, so the overload waits in the clients' sockets, and a client that does not pipeline still gets through.

## When a call fails

Commands queued behind a failed call fail with it. Otherwise each run would be held its own 4 s, and a deep pipeline on a
dead shard would outlast the client's timeout, which makes clients resend. Reads that only travelled with a refused write
get one more call of their own, since a parked shard serves them.

## One command at a time

Without pipelining, two thirds of the gateway's CPU is in the kernel, and a tenth was Go's monitor thread waking for
system calls. Reading and writing clients with raw system calls, as the transport does, took the gateway from 144 to
113 µs for each `GET` at 5,000 a second (two runs each). At saturation with 200 connections it changed nothing in CPU,
29 µs, and the rate was 6% lower on a busy machine. It stays, because most gateways are mostly idle.

Writing replies on the dispatcher's goroutine would save a hand-off, but put every client's system calls on one core.
It was not tried.

## A read of the connection's own write

On hot keys a deep pipeline mixes `SET`s and `GET`s in one run, so the `GET`s' replies were stored in the log of five
replicas, and such a pipeline was slower than single requests. The gateway now answers a `GET` that follows a small, plain `SET` in the same
call by itself. The table above is from before that.

## Clients that keep memory waiting

Three clients that read at 100 kB/s, or ten that were idle after queueing 14 MiB each, kept a gateway short of memory for as long as they stayed, so everybody's large
writes were refused. A smaller share for each connection would break pipelines that are written whole, and a timeout on every transaction would punish clients that harm nobody.
So nothing happens until memory is short. Then the clients that have left over 64 KiB waiting for 2 s are disconnected, largest first, and only as many as end the shortage.
Memory that waits for the cluster does not count, since a stalled shard is not the client's doing. Others' large commands can still be refused for those 2 s.
