# Shorter turns for trains

## The problem

[Trains](trains.md) missed most of their targets. Through four gateways, which is how a fleet is really used, ordered pipelines made under a quarter of the unordered rate.

## The roofline

Under Zipf keys any two wide trains share a key, so one is in flight at a time, in the whole cluster. The rate is then a train's size over its turn.
A trace of each attempt's rounds showed both on eight cores: through four gateways a train had 250 of its gateway's 512 waiting commands, and a turn took 15 ms.

A turn's stages follow each other: the gateway plans and encodes, the leaders evaluate, the followers append and sync, and the gateway takes the replies. Unordered work keeps all of them busy at once.
Six nodes form one team, so three event loops do the nodes' part. Planning and encoding took 15% of the time. The nodes' profile is flat, and most of it is the cost of an entry.
A train needs one in each shard that it visits: 0.5 a command at 250 commands on 256 shards, 0.36 at 512, and 0.23 at 1,024. So size matters most, and more cores only widen the gap to unordered.

## Each change

Thousands of commands a second, with 32 connections, values of 1 KiB and 70% reads. "Busy" is eight cores of a loaded host, where single runs differ by a fifth. "Quiet" is 16 cores for the servers on a machine of 32.

| Change | Measured on | Without | With |
|---|---|--:|--:|
| A train that has waited for other gateways holds the next back for half a turn, so that its clients come along | Four gateways, depth 64, busy | 12.8 | 22.2 |
| | Depth 16, busy | 5.4 | 7.7 |
| | Depth 64, quiet, with the next two changes | 27 | 44 |
| | Depth 16, the same | 14 | 23 |
| A commit names the staged values, and does not log them again | All writes, busy | 29.9 | 29.3 |
| | Quiet | 53 | 47 |
| A read that will be checked asks one voter | `MGET` of 100 in ms, busy | 3.9 | 3.6 |
| | Quiet | 2.7 | 2.6 |

Those are single runs. The last two changes gain no time that shows on one machine. They stay for what can be counted: a value crosses to each replica once, and a checked read takes four requests for six, the first of them within its zone.

Four more were timed only together, since the busy host could not tell them apart. Two have counts of their own, from their tests:

| Change | By itself |
|---|---|
| A waiting train is planned as its members come | Planning was 8% of the gateway's CPU, all of it between two trains |
| Commits wait for a ride wherever trains are frequent, and not only behind wide ones | 400 trains on four shards: under 2,400 write calls, against 3,193 |
| A script's fetch does not wait for the entry that only commits the last train | 39 scripts: at most 65 entries in a shard, against 84 |
| Checks are evaluated at the leaders, and not all at the gateway's nearest node | Not measured |

| Quiet, three runs in turn | Without the four | With |
|---|--:|--:|
| Depth 16 | 26, 35, 38 | 36, 44, 41 |
| Depth 64 | 48, 70, 64 | 65, 83, 63 |
| On 4,096 shards, with uniform keys | 23, 27, 24 | 28, 25, 26 |
| Scripts on a shared list: one connection | 3.2, 3.3, 3.9 | 4.5, 4.2, 3.9 |
| 32 connections | 3.0, 3.3, 2.5 | 3.3, 3.1, 3.0 |
| `MSET` of 100, in ms | 5.8, 5.5, 5.1 | 5.6, 4.6, 4.7 |
| `MGET` | 2.6, 2.2, 2.1 | 2.5, 2.1, 2.3 |

Most of those ranges overlap.

## What failed, and wrong guesses

- **Gathering had been tried, and dropped as no gain.** That patch timed the turn from the attempt's latest round, which is an empty round of checks. So it never waited. The first rewrite made the same mistake, and only the trace showed it.
- **Unlogged reads in wide trains, again,** now with one voter's word and unless their own tags were locked (`trains-unlogged-dense.patch`): 19 against 23 without ticks, and 11 against 15 with them. It logged 40% fewer tries, but has three rounds for one.
- **That logging a value twice limits writes.** It does not on one machine: see above.
- **That ticks limit hot keys on a quiet machine.** Without them 64 gateways made 2,650 a second, against 2,290. On the busy host they halved the rate of four gateways at depth 16, and doubled that of 64.
- **Putting off every commit,** so that a lone `MULTI` would not meet the last one's. Not built: a read of those keys would then wait for a write.

## Against the targets

Three quiet runs each, with samples of 1 to 3 s, and no error or wrong answer.

| | Target | Runs | The limit |
|---|--:|--:|---|
| Peak of `bench/compare`, 70% reads | 154,000 | 45,600, 46,700, 43,700 | A command takes two turns or more, so the p99 of 50 ms allows only small trains. Larger ones made 88,000 |
| All writes | 83,000 | 24,900, 21,400, 23,600 | The same. Larger ones made 51,000 |
| Against unordered at depth 64: 70% reads | 0.8 | 0.60, 0.63, 0.67 | One train at a time, whose stages do not overlap |
| All writes | 0.8 | 0.65, 0.62, 0.67 | The same |
| Four gateways | 0.5 | 0.27, 0.38, 0.30 | The same, and a train has only one gateway's clients |
| 4,096 shards | 0.7 | 0.36, 0.35, 0.36 | Three rounds in turn, and two entries for each write |
| A `MULTI` on two tags, against a write | 1.2 | 1.66, 1.60, 1.48 | It logs five entries, and presumably waits behind the last one's syncs |
| With 0.5 ms between zones | | 1.11, 1.13, 1.19 | |
| p99 at 1,000 a second, against unordered | 1.5 | 2.1, 1.2, 2.0 | A command waits for the batch before its own |
| With 0.5 ms between zones | 2.5 | 1.5, 2.0, 1.9 | Met |
| Outbox, the worst way on one connection | 0.5 | 0.73, 0.71, 0.69 | Met |
| On 32: a script on two tags | 0.5 | 0.54, 0.55, 0.49 | |
| A `MULTI` on a shared list | 0.5 | 0.49, 0.55, 0.48 | Half of the clients wait while the others' train runs |
| A script on a shared list | 0.5 | 0.31, 0.31, 0.29 | The same, and its turn has a fetch too |
| Hot `MULTI`s through 64 gateways | 10,000 | 2,440, 2,200, 2,360 | Eight in a turn of 3.4 ms. The target needs 0.8 ms, which is less than one write takes |
| `MSET` of 100 against Valkey | 5 | 9.9, 7.8, 8.6 | 83 entries on each of six replicas, against one append |
| `MGET` | 5 | 17, 17, 15 | The target is 0.7 ms, which an `MGET` of two keys takes already |

The first two targets are twice etcd's published peaks, on the same kind of machine. etcd was not run again. So spotkv is at 0.5 to 0.6 of it on 16 cores, though it led on seven, where processors were short.

**Under ticks the p99 is far worse.** On the busy host, with 0.5 ms between zones, it was 69, 73 and 73 ms, against 13, 12 and 13 unordered. A slower turn makes a larger batch, which leaves its reads unlogged, and so takes three rounds.
Logging up to 64 reads made 30 ms of 81 in one run. It was not kept, since it doubles such a batch's cost by the roofline. Doing so only while a gateway has little under way is the next thing to try.

**Tries on top of staged rows were not built.** They would overlap the stages, and so might meet the targets for one gateway. They would not make trains larger, and they need several holders for one lock in probes, backups and splits.

## What could not be deleted

`txn/twophase.go` and `command/paging.go` are how a new gateway works with the nodes of release `ce999f9`, and the nodes' side of both is how that release's gateways work with new nodes.
An upgrade node by node needs all of it. It can go with the next release, along with dated tickets and `StepOutranked`.
`command/rehearsal.go` is no part of the old path: it keeps a script's loop over large collections to a few rounds.
