# One queue and one executor for a connection

This builds step 2 of [the design](takeover-and-order.md#order-of-building). It is model-made, and so are its tests.

## The problem

A model-made review of 0.9 counted, on a write's way through the gateway, two executors, eleven places to wait, two windows, three deadlines and two tables of fences. There were three tables, with that of subscriptions.
Each fix had to be made two to four times, and some had not been. Two wrong answers came from the seams: a write [landed after a pause](bugs/write-read-just-before-a-pause.md), and a strayed script once ran twice.

| | 0.9 | Now |
|---|---|---|
| Ways to start commands | A lane's own call, a batch, a strayed script, a job | A batch. A job is a batch whose work is a function |
| Functions that take in results | Four, and a job's closure | `pipeline.finish` |
| Deadlines | `Within` and `Submitted` in a call, a job's own hold, and three clocks | One `Deadline`, on one clock |
| Windows for a cell | The router's and the gate's | The router's |
| Tables of fences | Three | **Two:** the connections', and the router's |
| Hidden closes | `mustWait`, `nextOps` and a count kept between them | `mayStart` |
| Places where a write waits | Eleven | **Six:** its connection's queue, the yard, the dispatcher's inbox, and the router's fence, window and lane. A transaction with a large image has a seventh |

The target was one table and five places, so both are missed by one. The code did not shrink either, where the review expected 1,200 lines less: the executor's commit has 240 lines more, and the gate's 84 fewer.

## One queue

Every command is in `pipeline.ops` from when it is read until its reply is written. It is queued, in a batch, or answered. A wait for a fence, a probe or another try is only a reason why `pick` or `mayStart` says no.

| Choice | Other options | Why |
|---|---|---|
| A batch on one tag runs in `txn.Stream` too, by a path that parses nothing | Leave the plain call in `conn` | Then starting, giving up, straying and finishing each stay written twice |
| | Make items and a job of it, as for any batch | Not built. That parses each request again and takes the coordinator's lock, for most calls |
| Unordered commands are linked by tag, in place | Search the queue at each result | Not built. A pipeline of 192 has about 140 results, so that is 27,000 steps |
| A command remembers the number of the last fence before it was read | It joins each fence's waiters as it is read, and stops its session | One number answers for declared and undeclared tags alike, and the commands behind it can be read |
| The commands behind a failed call on its tag get their own try | They failed with it, but only on the plain path | Bans refuse the writes anyway, and the router fails a read at once if it has waited through an outage |

## One deadline

The connection gave a call a duration, and the dispatcher began to count it. A pause between the two was lost. The gateway now takes its clock from the dispatcher, and a call has an absolute `Deadline`.

**A wrong guess:** that this alone ends late writes. The test with four `INCR`s showed the first refused, and the other three landing after a pause of 20 s, since a command gets a grace or a new hold in its turn.
A deadline that never moves would mend that, and [fail long pipelines](connection-state-machine.md#rules-that-could-not-be-deleted). So a connection with queued writes now has a turn twice a second, as patient ones had, and a gap of 3 s refuses them.
A transaction's last calls also had 250 ms from whenever they were made. They now have that only within 250 ms of the deadline.

So a deadline is set when its command is read, but `deadlineInTurn` may still move it, once, as its batch starts.

**Work is no stall.** Behind a slow call, commands keep to their deadlines, so a pipeline of slow scripts failed with no fault. The gateway had guessed at work from the command's kind. A reply now says how long the node has evaluated.
On real processes that was 70 to 90% of the time of calls of 0.4 to 1.2 s. But 2 of 74 replies said zero, which I did not trace, and one such false stall failed 10 of 12 scripts. So work now also moves the deadlines behind it, and a stall costs only its own length.

| Other signals | Verdict |
|---|---|
| Scripts count as bulk commands | Three stalls of 1.2 s would then outlast go-redis again |
| The router has had no trouble meanwhile | A cell that is frozen whole makes no trouble until it wakes |

## One window

The gate kept a transaction from waiting half done in the router's line. A `router.Batch` now waits there whole, and an attempt's alarm counts from the end of that wait. What is left of the gate is the line for images' memory, first come first served.

## Why two tables of fences remain

The router's fence stands for an attempt that may be in a node's socket, and ends when the shard's floor passes it. The Go client and the operator's tools need it too. A connection's fence stands for writes that are still retried, or not yet sent.

| Option | Verdict |
|---|---|
| Connections' fences move into the router | A train would wait there with locks on its other shards, and two members of one train could wait for each other |
| The router only reports when an attempt is settled, and callers keep the fence | Sound, and it would allow several routers by connection. But a write could no longer be its own fence, and each caller needs the table. Not built. **It is the way to both targets** |

## Speed

The commit before the executor ran in turn with a build that adds only the executor, the one window and the changes below. Six nodes, 256 shards and one gateway had 16 cores, with 100,000 Zipf keys of 1 KiB and 70% reads.
Each load ran four times for 3 s. The host was not quiet: it took 6 to 72 CPU-seconds of each run of 28 s, and more from the older build in three of four pairs. Thousands a second, in the order run:

| Connections × depth | Before | After | Medians |
|---|---|---|--:|
| 4,096 × 1 | 111, 113, 134, 124 | 68, 135, 127, 123 | 119, 125 |
| 256 × 1 | 30, 29, 36, 27 | 31, 37, 35, 33 | 30, 34 |
| 32 × 192, unordered | 96, 109, 151, 133 | 148, 169, 170, 143 | 121, 159 |
| 32 × 64, in order | 18, 26, 45, 45 | 50, 49, 54, 49 | 36, 50 |
| 32 × 192, in order | 32, 79, 75, 82 | 110, 113, 115, 110 | 77, 112 |
| 512 × 4, in order | 31, 75, 61, 71 | 77, 80, 83, 75 | 66, 79 |

One request a connection has not changed beyond the noise. An earlier comparison, without the changes below, showed no clear gain for pipelines, so theirs is probably due to the missing fences.

**A regression, and its cause.** Unordered pipelines of 192 were about a tenth slower at first. I blamed cache misses on the router's goroutine, moved the handing out of results to the connection's turn, and gained nothing that I could measure.
Counting showed a probe for every 210 commands, where 0.9 had one for 360. A pipeline of over 16 KiB is blind for a millisecond, and each probe fences the hot keys. In 0.9 a session that stopped at a fence often grew calm meanwhile.

| Blind connections | Commands for each probe | Thousands a second, on four shared cores |
|---|--:|--:|
| Before the executor | 230 to 400 | 95, 95, 106, 118 |
| With it | 200 to 220 | 67 to 90, in earlier runs |
| They wait once for calm | 260 to 300 | 69 to 90, in earlier runs |
| And unordered ones read on first, as ordered ones did | No probe | 107, 117, 127, 132 |

## What stands in the way of the peak

In a profile of 1,024 connections with one request each, nodes, gateway and load on four cores, the gateway had 27% of all samples.

| Part | Of all samples |
|---|--:|
| Writing replies, nearly all in the kernel | 9.7% |
| The router's goroutine | 4.3% |
| Reading commands | 3.6% |
| Parsing and starting them | 3.5% |
| Taking in results | 2.6% |
| The look for closed clients | 2.1% |

A connection of no size and a look of no cost would gain under 6% together, so neither was built. Several routers were not built either. By shard, they would part a batch's calls, which wait for one window and whose reads rely on one order of submission. By connection, they need the one table of fences.

## Found by reading it again

The simulation passed 1,900 seeds of each crowd with two bugs that this change had brought. The end of a read's wait gave up every batch of an unordered connection, and a closed client's grace outlasted its transaction. Both gave true errors, which the simulation does not judge. Each has a directed test.
