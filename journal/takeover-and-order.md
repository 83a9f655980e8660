# Takeover and ordered pipelines, designed together

This is the design as it stood before any of it was built. [Takeover](takeover.md), [the executor](one-executor.md) and [rounds](rounds.md) say what was built, and what was dropped. Figures are measured where a table says how, and the rest is argument. It is model-made.

## The problem

Two redesigns each had a prototype, and they disagree about one thing: what a new leader waits for.

- **Takeover** lets a waiting request replace its leader within a few round trips. That makes elections common: about one for each write that meets a pause.
- **The express** orders pipelines without locks. Its marks live in a leader's memory, under a logged notice for each gateway. A new leader serves *nothing* until every gateway with a notice has sent its marks again.

Together, a takeover would wait for the slowest of up to 256 gateways, and a dead gateway would stop whole shards. The express also takes three round trips, so it does nothing for the main job, whose pipelines have two to four commands.

Order also fails by itself on uneven hosts. With up to four requests in order, today's trains [collapse there](bugs/pipelines-collapse-on-uneven-hosts.md), to a p99 of seconds. So takeover alone cannot meet the targets for such hosts, and steps 3 and 4 below should follow it at once.

## The rule that settles it

> **All that a leader needs in order to serve is in its shard's log.** A new leader waits for its own first entry, and for no gateway. Whatever an absent gateway left behind holds up only the keys that it names.

So the express's notices are not taken. Everything below follows from that, and from the measurements.

## What a short pipeline costs

The rounds of reads were built as below. The tries for several writes were measured and [left out](rounds.md), and the marks in the log are not built.

`bench/shapes` sends four commands on different tags, 70% reads, at 1,000 batches a second. For designs that are not built, the client plays their rounds on unordered connections, so those figures leave out the locks' cost.
Release 0.9 with `--tick never`, 12 nodes and 256 shards on 24 quiet cores, a real disk. Three runs of 6 s, in ms.

| Design | Median | p99 | p99 against one command |
|---|--:|--:|--:|
| One command | 0.73 to 0.82 | 2.3 to 2.4 | 1 |
| No order at all | 1.6 to 1.8 | 3.4 to 3.8 | 1.55 |
| **All writes in one saved round, and then the reads behind them** | **2.0 to 2.2** | **4.0 to 4.9** | **1.85** |
| Each write alone, with neighbouring reads together | 2.6 to 3.0 | 6.3 to 7.4 | 2.8 |
| One at a time | 3.5 to 3.7 | 7.0 to 7.8 | 3.0 |
| Today's train | 4.0 to 4.5 | 7.4 to 9.1 | 3.7 |

- **Today's train is slower than sending the four one at a time.** I had expected it to win.
- To send each write alone needs no lock and no new protocol, and was my first choice. But the p99 is made of the batches with several writes, so it gains little there.
- **No design can reach 1.3 times one command on this measure,** since no order at all is already 1.55: the slowest of four is in the tail four times as often. The one command also ran at a quarter of the operations. A fair target is 1.3 times *no order*.

## One executor

A connection has one queue. The executor takes the longest prefix that it may run together, a *batch*, and computes one deadline for it. A batch is a list of rounds, and each round is a set of calls.
A command across tags, a `MULTI` and a script are batches of their own, and stay transactions with a veto.

| The batch | Its rounds | Logs | Holds |
|---|---|---|---|
| One shard | One call | One entry, if it writes | Nothing |
| Only reads | A round of reads | Nothing | Nothing |
| One written shard, whose writes have no other shard's read between them | The reads before; the call; the reads behind | One entry | Nothing |
| Any other, on quiet keys | Tries, beside the reads before the first write; the other reads; the reply | One saved round. The release rides on later traffic | Its written keys, for one saved round and one read |
| That, once it has met a lock | Marks; a ticket; the run | Two saved rounds | Nothing exclusively |

With 70% reads, two thirds of batches of four have at most one write, so most never lock.

### Reads in order, with nothing logged

Reads that are sent side by side may take effect in any order. But a value that was there before the round began can be taken to have been read at that beginning.

Each node counts its steps, and every frame carries the count. A read names the last count that its gateway had heard from that node before the round. The voter says whether it had applied the value by then.
Reads of such *old* values all take effect at the round's start. The first read of a newer value stands, and those behind it are read again. Each repeat settles at least one read.

No clock is involved. To compare the value's age with the round trip would be simpler, but a gateway whose clock stood still would then reorder reads.
A replica needs the counts of only its last few entries, since rows have the index of their last write. A key that is absent or has expired counts as old only if its shard has applied nothing since.
In the full fleet a gateway hears each node about three times a second, so a key that was written in the last 300 ms costs one more round of reads.

### Several writes in one saved round

The tries are today's: each logs its rows and locks its keys. When all are saved, the batch holds every key that it writes. Its writes may take effect at any moments from then until the first release, and so in order.
The reads behind the first write are made within that span, by the rule above. The client is then answered, and the release is not waited for.

Today the reply waits for a second round only so that `recover` cannot drop a sound shard's part. A pipeline has no veto, so it can do without:

- A shard that has been recovered since the batch began answers a probe as if it had the try. The others then apply theirs.
- A gateway that takes its tries back repeats a command only once that command's own shard has given it back. So nothing applies twice.

A try or a read that meets another's lock does not wait while its batch holds locks, since that can be a deadlock. The batch gives its tries back, and goes by marks. The model showed the need for this rule for reads.

`takeover-and-order-model.py` checks these rounds against real time and each connection's order. 6,000 seeds had no violation, and it catches its seven planted bugs.
The subtlest, to send the later reads beside the tries, took 28 seeds. It does not model a dead gateway or `recover`, which the simulation must.

### Crowded keys: marks in the log

This is the express, with each mark as a small item in an entry: gateway, batch, and the tags that are read and written. It is replicated beside the locks, so elections, moves and splits treat both alike.
There is no notice and no replay. Polls decline only marked tags. A mark whose gateway stays silent is voided by an entry, after today's second.

The price was measured on the express's prototype, by answering each mark only after a saved entry (`takeover-and-order-logged-marks.patch`).
Six nodes and 256 shards on 16 quiet cores, Zipf keys, three runs of 3 s in turn. Thousands a second:

| Connections × depth | Marks in memory | Marks in the log | Loss, by medians |
|---|--:|--:|--:|
| 32 × 16 | 53, 56, 58 | 43, 44, 43 | 23% |
| 32 × 64 | 101, 126, 125 | 92, 94, 87 | 26% |
| 32 × 192 | 161, 196, 199 | 152, 156, 138 | 22% |
| 32 × 64, all writes | 83, 81, 80 | 64, 60, 53 | 26% |
| 32 × 64, four gateways | 111, 99, 95 | 64, 57, 64 | 35% |

I had guessed 15%. Trains made 49 to 54 at 32 × 64, and 31 through four gateways, on another day. So logged marks keep about half of the express's gain, and **three times etcd is in doubt with them.**
The tail outranks the peak, so they are built first. Two things should win some back: a batch's marks can share an entry with the last batch's run, and reads of old values need no mark.

| Other ways to keep marks | Verdict |
|---|---|
| A notice for each gateway | It breaks the rule |
| That, and a new leader voids a silent gateway's notice after a few round trips | A write then fails while later ones of its pipeline apply, at every takeover beside a late gateway |
| A notice that names buckets of tags | A busy gateway fills every bucket |
| In a majority's memory, unsynced, and handed on with votes | It keeps the rule, and saves the sync and the entry. But a restarted voter has forgotten its marks, which needs a protocol of its own. **Build this next if the peak's target is missed** |

**Tickets** come from one counter, as a term and a count, so its leader can be taken over like any other. The highest of the shards' own counters would spread that load, but the express's model shows that it breaks real time.
The counter bounds no fleet. Only crowded batches draw, a gateway has one draw in flight, and a slow draw makes the next batch larger. These marks and tickets replace those that trains use today.

## Takeover

This is built, with [some changes](takeover.md).

1. A call that its leader has kept for longer than the timer for second tries asks all five voters for their term, leader and end of log.
2. If a leader or a running candidate answers, the call stays with it, or goes there. So **a wait for a lock, a mark or a follower never deposes anybody.**
3. If three answer without one, the gateway sends the call to the first with the longest log, and urges it to end that term. The roll was its pre-vote.

An urge names its term, so any number of gateways cause one election. It is an ordinary one: votes, admissions and the saved gate are untouched, and a voter that is not admitted ignores it.
Every call of a batch takes over by itself: a try, a mark, a draw, a run and a release. Each has its number, so it applies once under either leader.

The first write could ride in the new leader's first entry. The model of the weather gives that 2 to 3 ms of 35, so it is left out.

| Risk | What should bound it | The test to write first |
|---|---|---|
| An overloaded leader answers the roll late, and is replaced by a voter that is then overloaded | The timer follows the share of writes that would fire it | Elections a second at five times the capacity, with one hot shard |
| A large value is slow, and not its leader | The timer starts when the last byte has left | The prototype's three untraced seeds with large values |
| A batch holds a hot key while another of its shards is paused | That shard's takeover ends the wait. Waiters go by marks, which exclude nobody | The uneven hosts with hot keys |
| A paused *gateway* holds keys for a second | Only the keys of its batches with several writes. Today any pipeline with a write does | A paused gateway beside the same keys' p99 |
| 256 gateways have stale leaders | A follower names the leader, at one round trip | One cell on separate machines |

## Order of building

1. The roll and the urge, with today's trains. Locks are in the log already, so the rule holds from the start.
2. The one executor, with today's calls and trains as its only rounds. It deletes the other executor.
3. Rounds of reads, and batches with one written shard. These need only the count in frames and polls.
4. Tries without a second round.
5. Marks in the log, in place of the trains' tickets.

Steps 1, 3, 4 and 5 each wait for format 8. Until then a batch goes by today's train, which stays in any case for transactions.
