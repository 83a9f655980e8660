# Long pipelines by marks in the log: built, measured, not kept

This was step 5 of [the design](takeover-and-order.md#order-of-building). **None of it is in the product.** It is model-made, and so are its tests and reviews.
`marks.patch` has all of it: the code, the argument as a section of `docs/replication.md`, the simulation's tests and ten planted bugs. It applies to the commit that added it. Commit `949ea463` is the last that had marks built in.

In short: a batch logs a mark with its commands in each shard, then a draw in shard 0, whose index is its position. Each shard runs its share in that order. Lone commands wait for the marks that they find, and transactions that meet one take marks too.

## Why it is not kept

- On real processes it serves no more than trains do, and a seventh less with few shards.
- It halves the tail of long pipelines on uneven hosts, but that was seen only in the simulation.
- It brings new failures: lost replies when a leader dies, a script that can starve, and a need for shard 0. Service outranks the tail.
- It replaces nothing, so it is a third way to keep order.

**What to try next, for the jam.** The largest gain was not for long pipelines, but for the short ones beside them: with one long pipeline in a hundred, the p99 of all fell from 204 to 63 ms in one seed.
I did not trace whether that is the trains' locks on hot keys, or the guard that then sends long pipelines in rounds for 10 s. Trace that first, with the patch's `long` field in `mainjob_test.go`, which needs no marks.
If it is the guard, let it end when the queue has gone. If it is the locks, try a train that leaves the keys it only reads unlocked also when it has a ticket. Neither was tried.

## The problem

A long pipeline was a train, which locks its keys. Trains of several gateways took turns on a hot key. On uneven hosts their queue jammed, and [the guard](rounds.md#long-pipelines) then sent all pipelines in rounds for 10 s.
That guard was also the p99 of 0.6 to 3.5 s with four gateways: 64 commands are 30 to 40 rounds, on any number of shards.

The targets were three times etcd for deep pipelines, 0.7 of unordered through four gateways, and four commands at 1.3 times one. **Marks meet none of them.** They serve about as many requests as trains.

## What they gain

The commands below need the patch.

**The simulation,** with `go test ./internal/lab/detsim -run TheTailOfPipelines -pipeline-table 1 -v`. Twelve gateways, Zipf keys, pipelines of up to 64, and the p99 in ms for seeds 1 to 5.

| Pipelines | Trains | Marks |
|---|--:|--:|
| Uneven hosts | 278, 402, 1,527, 500, 503 | **234, 237, 350, 231, 288** |
| With 5% of writes in transactions: those that have none | 183, 517, 496, 232, 451 | 222, 208, 301, 169, 388 |
| Those that have one | 195, 413, 762, 178, 484 | 400, 395, 584, 323, 607 |
| Quiet hosts, seed 1 | 78 | 81 |
| With 5% of writes in transactions: those that have none | 62 | 63 |
| Those that have one | **68** | 173 |

A pipeline with a transaction has twice the median that it had. With the main job's short pipelines, 64 gateways and one pipeline in a hundred of 32 commands, the p99 of all fell from 204 to 63 on quiet hosts, and from 320 to 198 on uneven ones, in one seed.

**Real processes,** with `bench/peak`. Six nodes on 16 quiet cores, 100,000 Zipf keys of 1 KiB, 70% reads, 32 connections. Three runs of 1.5 s in turn, in thousands a second, with no time stolen. As the patch has it:

| Shards, gateways, depth | Trains | Marks where crowded | The worst p99 in ms: trains; marks |
|---|--:|--:|--:|
| 24, 1, 64 | 57, 97, 98 | 118, 96, 95 | 59; 32 |
| 24, 1, 192 | 151, 162, 169 | 190, 158, 162 | 79; 67 |
| 24, 4, 8 | 17, 15, 14 | 16, 15, 16 | 46; 50 |
| 24, 4, 16 | **32, 26, 25** | 26, 21, 24 | 41; 36 |
| 24, 4, 64 | **78, 66, 70** | 61, 50, 65 | 60; 59 |
| 24, 4, 192 | **95, 111, 108** | 89, 92, 107 | 162; 168 |
| 256, 4, 16 | 18, 16, 16 | 17, 15, 19 | 69; 71 |
| 256, 4, 64 | 38, 30, 28 | 33, 31, 36 | 141; 99 |
| 256, 4, 192 | 56, 49, 54 | **63, 54, 58** | 216; 150 |

The first two rows are trains in both. **With few shards and quiet hosts, marks cost about a seventh.** In the next table every long pipeline took marks, crowded or not. It is from another machine, where trains jammed in two runs.

| Shards, gateways, depth | Trains | Marks | The worst p99 in ms: trains; marks |
|---|--:|--:|--:|
| 256, 4, 64 | 24, 23, 30 | **30, 34, 36** | 426; 95 |
| 256, 4, 192 | 35, 40, 50 | **56, 57, 65** | 1,410; 141 |
| 24, 4, 64 | **65, 69, 77** | 55, 63, 64 | 68; 63 |
| 24, 4, 192 | 84, 102, 108 | **95, 113, 116** | 102; 89 |
| 256, 1, 64 | 54, 55, 55 | 52, 48, 58 | 56; 68 |
| 256, 1, 192 | 86, 100, 115 | 82, 99, 107 | 100; 122 |
| 256, 1, 192, all writes | **69, 74, 90** | 56, 72, 76 | 152; 174 |
| 24, 1, 64 | 48, 82, 98 | 68, 78, 79 | 95; 51 |
| 24, 1, 192 | **71, 140, 173** | 100, 104, 130 | 174; 334 |
| 24, 1, 192, all writes | **75, 108, 124** | 77, 86, 106 | 213; 145 |

Unordered, four gateways made 117 to 187 on 256 shards and 173 to 249 on 24. So order is at 0.33 and 0.46 of that, and trains at 0.30 and 0.50.
**Through one gateway a train is quicker,** since nobody refuses it and it takes two rounds, not three. So marks are used only on shards where another gateway has lately wanted the same keys. Quiet keys then do not depend on the sequencer either.

## What stands in the way of the peak

I had expected the prototype's 92,000 at depth 64, and got 52,000. The prototype logged only marks and writes. Being right costs more:

- **Two entries in every shard,** as a train has. A share that only reads must end its mark in the log too. A node's time for each operation is the same as with trains, 65 to 85 µs at depth 64 on 256 shards, against 37 unordered at depth 192.
- **A value is logged twice,** in its mark and as its row. All writes cost the nodes 83 to 110 µs against 59 to 74. An entry could name the value's place in the mark, as it does for a transaction, but a row has a header that the command lacks.
- **A share is evaluated twice.** The rehearsal is about 5% of all processor time.
- **Each gateway has its own batches,** so four of them make four times the visits. That, and not waiting for turns, is most of the gap to one gateway.

The processors were a quarter busy: a batch waits for its slowest shard three times, behind its own other shares on each node's one loop. More batches at once only made each smaller. With 1, 2 and 4 awaiting their positions, depth 64 made 52, 46 and 40.
To reach the target, a visit must cost no entry. That needs marks in a majority's memory, or one mark for all of a team's shards.

## Short pipelines stay in rounds

Marks take three rounds, and four commands with 70% reads take 2.5 on average. With marks for anything over two rounds, the p99 of four commands at 4,000 a second was 5.4 ms, and otherwise 3.5 to 7.4 in five runs. That shows no gain.

I looked for one round, and believe that there is none without a clock:

1. In `SET x; SET y`, the new `y` must not show before `x` is saved. If both are sent at once, `y` must be held at its shard until a later message.
2. Others then wait for that hold, which is a lock. That is the tries of [rounds](rounds.md), which lost on Zipf keys: the hottest key of a cell would have 45 to 90 holds at once. Or they pass it, and it needs a second saved round to take its place.
3. In `GET x; SET y`, a read that finds a newer value than its gateway has heard of cannot tell whether that came before the write or because of it. So the write must be held for the read as well.
4. To skip the draw where no mark meets another is wrong, as the prototype's model showed. A later mark would have to wait for such a batch, as for a lock.

A write could be *old* as a read is, if no voter has seen its tag used since the gateway last heard from it. Reads behind it could then go beside it. But in the full fleet that window is 300 ms, in which about two thirds of requests meet another, by estimate.
Timestamps from synchronized clocks would give one round, and would break the promise that order depends on no clock.

## Choices

| Choice | Instead of | Why |
|---|---|---|
| A mark is a set of tags, read or written alike | Reads and writes apart, and a ticket for each lone command | A poll that passes a reading mark can see an older value than a later run does. With tags alone, a lone command only waits for the marks that it found |
| The draw is an entry, and its index the position | A confirmed read of a counter | A repeat at a new leader must get the same position, and shards must be able to ask for it |
| Transactions that meet a mark take one | Marks that are refused by locks | One transaction a second on a hot key would have kept all gateways on trains |
| A digest in the log, and the reply sent ahead | The reply in the log | That would log every value that is read, five times |
| A rehearsal | Limits at the run | A batch whose other shares have run cannot be made smaller |
| A pipeline with up to two transactions is cut there | One train | Its other commands then lock nothing. As one marked train it had half the median on quiet hosts. But on uneven ones the p99 of all others was 366, 568, 689, 195 and 452 ms, against 222, 208, 301, 169 and 388 |

## What went wrong on the way

- **Commands were kept only in the leader's memory,** to spare the log. A tester killed a gateway together with a node, and 4 of 48 pipelines were left with holes. The manual promises a prefix. Marks now log their commands, and only the sequencer can bar a batch.
- **Live batches found out whether the sequencer was back.** With shard 0 down, other shards' keys stalled for a second in every ten, and commands failed. An empty draw now does that.
- **Gateways of 0.9 did not know the refusal,** and failed their transactions after the upgrade. They get an ordinary conflict, and the shard refuses marks for a while, or they would never get a turn.
- **A script with an undeclared key went round for ever,** since each attempt forgot the tag that the last had come to. A tester found that in the simulation. It now keeps its plan, and tries without marks in between.
- **Three rounds did not fit the hold** where each call takes a second. Two old tests showed it. Such a cluster fails the empty draw, and so keeps to trains.
- **Marked transactions kept each other marked.** With every write a transaction on slow disks, one long pipeline in 500 made a third of them fail, since a marked one cannot leave its hot shard unlocked. A shard now refuses marks once four queue on a tag.
  That ends it on quiet hosts. On uneven ones that load is past capacity either way, and still worse with marks: 219, 15 and 490 of 9,000 failed by seed, against 0, 4 and 166.

## What is left in the patch

- **An open bug.** `go test ./internal/lab/detsim -all-seeds -timing 1 -run TestOneOrderExplainsMarkedPipelines/4` at `949ea463` leaves a mark standing in a healthy cluster, for over 30 s. I did not trace it.
- Trains, the jam rule and the cut-off at eight requests remain, for quiet keys, for pipelines of many transactions or patient writes, and before format 8. So this is a third way to keep order, and not a replacement.
- If a leader dies between sending a run's entry and its reply, a reply of over 512 bytes is lost. Its reads get `NOTAPPLIED`, and its writes `UNKNOWN`. One run that killed several nodes and gateways lost 21 replies in 165,000.
- A marked script that comes to an undeclared tag begins again with that tag. One that comes to a new tag each time gets no turn while marks overlap on its keys.
- A gateway whose draw is late withdraws its marks. If the draw was saved all the same, and the gateway stops before all are withdrawn, the rest run.

## Checks

The patch's `test/mutants/marks_test.go` has the model's bugs that this design can have, and those of settling and of lost replies. The model's others concern notices, which are not built.
`cmd/detsim -deep` meets marks with all other faults, splits among them. Some 800 such seeds, on several versions, found no wrong answer.
`bench/ordercheck` through four gateways found none either, while gateways and nodes were killed and paused.
