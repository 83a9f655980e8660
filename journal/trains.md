# Trains: order and transactions in one saved round

## The problem

A connection's commands take effect in order, so a pipeline across tags was a two-phase commit: two saved rounds before the answer, two entries in every shard,
reads included, and locks for both rounds. Short pipelines did not pay for that, and went one command at a time. Gateways knocked out each other's batches,
and transactions on one hot key mostly gave way to each other. Release 0.7 peaked at 27,000 pipelined commands a second, against 160,000 without order.

## The roofline

Call a saved write W and a read R, which costs about a third of it. A client cannot be answered in less than W. A shard cannot show a share before it knows that
the others have theirs, so it needs a second message, and a second entry unless that message rides with other work. At 70% reads on keys that share no shard:

| | CPU for a command, in W | Against unordered |
|---|--:|--:|
| Unordered | 0.53 | 1 |
| Commits ride, each read is made once | 0.53 | 1 |
| Commits go alone, each read is made once | 0.83 | 0.64 |
| Commits go alone, each read is made and checked | 1.07 | 0.5 |
| Two-phase commit | 2 | 0.27 |

Commands that share a shard share its call, which unordered ones do not. So large trains on few shards can do better than this, and small ones on many cannot.

## The design that was modelled, and why it was changed

A model and a prototype came first. Their quiet path is the one here. Their contended path logged each share's *commands* in a queue, drew a ticket from one shard,
and then *ran* the shares in ticket order, each for good. The model had only counters, on which a command cannot fail. With real commands:

- A run cannot say no, since another shard may have run already. But a watched key may have changed, the disk may be full, a script may stray to another tag,
  and the limits on work and on a reply depend on the rows that the command finds. Each would tear a `MULTI`, or need a second protocol with locks.
- A backup that finds a share queued in one copy and run in another would have to run commands, in ticket order, at the time that the cluster did.
- A plain command on several keys needs a ticket too, which an old gateway cannot draw.
- A shard that stalls after the ticket turns the whole train `UNKNOWN`, and all contended work needs the ticket's shard.

So here every train ends in a try, and tickets only say whose try goes next. The queue is in a leader's memory, and losing it costs a retry. Safety rests on locks alone.
That makes the cheapest tickets sound, which the model had shown to be wrong as an *order*: the highest of the shards' own counters, as in Skeen's multicast.

The model also gave each gateway a ledger row and a floor. The home of the two-phase commit already was a ledger, with errands, a horizon and backups built on it,
and nodes must go on serving that protocol to the last release's gateways. So the home stays, and a try is a prepare that also says "commit me if all have me".

## What the model had left out

| Case | Answer |
|---|---|
| `WATCH`, full disks, limits, tokens, expiry | A try is evaluated and refused as a prepare was |
| A shard stalls | The gateway cannot just release the others, since the late try could complete the train. It *recalls* them, and any one shard's word is enough. The home freezes last, so a late gateway can still recall there |
| Unlogged reads | The first plan was to read with the tries and check afterwards. That is the model's bug "early": a delayed read can come after the shards have committed. They now go before the tries. That costs two rounds, so up to eight are logged instead |
| Backups | "Committed if every copy has its try" alone would take in a train that is recalled after the cut. So a cut freezes tries, as a probe does |
| Parking | A sealed shard answers probes, and as a home it commits. It then sends only `Show`, so that the others keep their records until three pools hold its own |
| The upgrade | Below format 6 a try is sent as a prepare, and `twophase.go` decides. Of ranks, one comparison is left for those |

Two things got worse. If a gateway dies just as a shard goes away, the train's other keys wait for that shard, and not only for the home. No commit in one round can avoid that.
And if a gateway stands still until the shards have committed its train, a read whose check then fails cannot be run again, and gets `NOTAPPLIED`.

## Each change

Six nodes and 256 shards on seven cores, with 32 connections, values of 1 KiB, 70% reads and Zipf keys. Thousands of commands a second, from single runs on a shared host, which differ by a fifth.
Unordered pipelines made 55 and 90 at depths of 16 and 64. The hot keys have 512 connections.

| Change | Depth 16 | 64 | Four gateways, 16 | 64 | Hot keys, 64 gateways |
|---|--:|--:|--:|--:|--:|
| Before | 19 | 31 | 6.8 | 7.3 | 0.37, and 6% failed |
| Crowded pipelines go one command at a time | 24 | 30 | 9.3 | 10.6 | |
| Trains and tickets | 29 | 53–60 | 10 | 10 | 1.6–2.0 |
| Hints, and no boarding with unmarked keys | 30 | 49 | 11 | 21 | 2.1 |

Hints alone gained nothing that showed through one gateway. They let plain commands have a train's keys without an entry for that.

What failed:

- **Jobs boarded a train after it had drawn its ticket,** to make it larger. Later tickets had taken their keys meanwhile, so four gateways lost 30% of their attempts. Only jobs whose crowded keys are marked board now.
- **Unlogged reads in trains that visit most shards:** 26 against 30, and 49 against 49. Two reads cost what an entry with a riding commit does. On 4,096 shards they gain: 27.5 against 19.
- **Sending those reads straight to the leaders:** 23 against 27.
- **Waiting half a turn for the last train's clients**: 10.2 against 7.6, but 24 against 32.
- **Keeping a ticket when a train's oldest job times out** (`trains-inheriting.patch`). The guess was that a queue longer than the hold would collapse. In the simulation it served 74% without this, and 76% with it.

## Against the targets

[Later work](trains-turns.md) has newer figures, and shows that the gathering above never waited.
On six or seven cores of a shared host. Nothing was measured on a quiet machine of 32.

| | Target | Measured | Runs |
|---|--:|--:|--:|
| Peak of `bench/compare` against etcd: 70% reads; all writes | 2 | 1.59; 1.05 | 1 |
| Against unordered at a depth of 64: 70% reads; all writes | 0.8 | 0.58–0.81; 0.56–0.76 | 3 |
| The same through four gateways | 0.5 | 0.24–0.32 | 3 |
| The same on 4,096 shards | 0.7 | 0.42 | 1 |
| A `MULTI` on two tags against one write | 1.2 | 1.33 | 1 |
| p99 at 1,000 a second against unordered | 1.5 | 1.1 | 1 |
| `MULTI`s on two hot keys through 64 gateways | 10,000 | 2,500–3,500, none failed | 3 |
| `MSET`; `MGET` of 100 keys: p50 against Valkey's | 5 | 6–10; 15–32 | 3 |

## What limits it now

**A turn on a shared key takes a saved round and a round trip.** The next try is evaluated only when the last one's commit is known. That is about 350 turns a second on seven busy cores,
and each carries what one gateway has waiting. Four times the connections gave 4,000 transactions a second against 2,400. Ticks lengthen every hop of a turn: on a crowded host 550 with them, against 1,600 without.
The modelled design has no such chain. The way to shorten it here is to evaluate a try on top of the staged rows of lower tickets, and to confirm it when those commit, so that a turn takes only the round trip.
That needs tries that fall with the one below them, in probes and backups too. It has not been built.

**A value is logged twice,** staged and then as rows. The commit could name the staged bytes instead.

**On thousands of shards nothing rides.** The roofline above is then 0.5, or 0.64 if a read could be proved without a second one.

## Checks

`test/mutants` has the model's 13 bugs, as they appear in this design. Ten give wrong answers, which the simulation's checks of order catch.
The three in tickets (a shard's own counter, the clock, and no wait for earlier marks) can only cost turns here, and `TestTicketsEndRefusals` catches them by that.
Four were at first not caught: trains on a few shards log all their reads, so those tests now have 64.
