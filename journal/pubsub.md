# Pub/sub

## The problem

socket.io, ActionCable, Celery and RQ need pub/sub, and did not run. Redis Cluster sends every message to every node, which at 2,060 nodes is 2,060 packets for one `PUBLISH`.
Leaders here change all the time, so a message that lives only in a leader's memory would be lost in every wave. And three things in Redis's interface are global:

- A pattern matches channels of any hash. socket.io's adapter subscribes to one on every server.
- `PUBLISH` counts the receivers, and socket.io counts its servers by `PUBSUB NUMSUB`. With one too many, each of its requests times out.
- A message from a script or `MULTI` belongs to that transaction.

## Where a channel lives

Only the last option was built. The figures for the others are estimates, for 256 gateways.

| Option | Verdict |
|---|---|
| At its own tag, with patterns told to every node | 527,000 registrations to renew for each pattern. A subscription has no place in 200,000 logs, so it starts too early or too late, and counts are wrong after each election |
| By its first word, so that most patterns have one shard | All of `user:*` is one shard, and `news*` still needs all |
| **At one of 64 exchanges** | A pattern costs 64 writes in any cluster. The roofline is 64 leaders, at tens of thousands of messages a second each |

The price is that `PUBLISH` in a script crosses tags. Shard channels match no pattern, so they live at their own tag, and give such a script a way to stay on one shard.

## How a gateway finds its messages

| Option | Verdict |
|---|---|
| The leader pushes them | Needs its own acknowledgements, flow control and replay |
| A log for each channel, which gateways watch | A gateway with 10,000 channels renews 10,000 watches and leases |
| One log, which every gateway reads and filters | Each entry wakes 256 gateways, though most channels have one |
| An inbox for each gateway | A broadcast is stored 256 times, on six replicas |
| **One log, a small *bell* row for each gateway, and in each message the number of that gateway's previous one** | A message is stored once, and costs about 50 bytes more for each gateway that wants it. A gateway has one watch, and reads only its own chain. A chain that leads past the trimmed end is an exact sign of a gap |

All of it is hidden heads that lock as keys do. So transactions, scripts, moves and the sweep needed no change, and delivery is a [watch](waiting.md) and an ordinary read.

## Counts and dead gateways

A gateway renews its bell every 5 s. Its subscribers count for 15 s after that, but get messages for five minutes. With one limit for both, a shard that came back from parking would take
a `PUBLISH` before the renewals, find nobody, store nothing, and leave no sign of the gap.

## What went wrong

- The log was first trimmed by the present time. After a simulated outage of 74 s, the first renewal removed a message that was saved just before it, and subscribers were cut off. It now goes by the renewal before.
- Each change of a pattern rewrote the row of all patterns, and no limit counted that work. Subscribing to 1,024 took 14.7 s in a test, in steps that a node would have run on its loop. One pass takes 0.35 s.
- The first simulation showed lost and doubled jobs across shards in about a tenth of its seeds. The test had given two coordinators one session, and so the same transaction ids.

## What is left

Channels of different exchanges can overtake each other, but for [one connection's messages](bugs/socket-io-loses-order.md), where one Redis has a single order. A gateway with many shard channels renews each with a write of its own.
[Performance](../docs/performance.md#queues) has the rates.
