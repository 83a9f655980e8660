# Ticks, carried polls, and the roofline of an operation

## The problem

At 300 operations a second a node, nothing batches. In `bench/yardstick` with 12 nodes, 12 gateways and 1,200 shards, an operation of `ce999f9` took about 750 µs, 7.4 packets and 9 sleeps.
Half of a node was system calls. The target was 0.40 of that CPU with a p50 under 10 ms. **It was missed: the best is 0.59.**

Unless marked, builds ran at the same moment on eight cores of a virtual machine whose other cores were overloaded. Its load moved every cost by up to half, so trust only ratios within a run.

## The roofline

The *floor* is a program that only sends this design's messages and makes its syncs, with a tick of 4 ms. It took 57 + 66 µs (nodes + gateways) and 2.6 packets, beside 478 + 194 µs and 7.4: one run.

These are three runs each against `ce999f9`, with [teams](teams-in-replication.md) and [lean writes](lean-writes.md) too.

| Measure | `ce999f9` | Now | Target | Floor | Over the floor |
|---|--:|--:|--:|--:|--:|
| CPU, with `--tick always`. The p50 is 6.8–7.1 ms | 1 | 0.59–0.60 | 0.40 | 0.18 | 3.2 |
| CPU by default, when few nodes tick | 1 | 0.75–0.89 | | | 4.1–4.9 |
| Packets, with `--tick always`, over loopback | 7.3–7.4 | 3.7–3.8 | | 2.6 | 1.4 |
| Packets in a full cell: one run, before polls kept to the team | 10.1 | 7.25 | 4.2 | | |
| Thousands a second on 3,072 connections, on 16 quiet cores | 71, 113, 120 | 83, 130, 144 | About 230 | 268–313, from an older run | 2 |
| p50; p99 in ms at 5,000 a second, in turn | 0.69–0.92; 5.0–7.6 | 0.52–0.75; 3.7–5.8 | No worse | | |
| Writes' worst p99 in ms, when 12 nodes on four cores lose a pool | 156, 1,262, 137 | 190, 1,212, 184 | 50 | | |

The peaks are of `spotkv bench`, not `bench/compare`. Their p99s were 48 to 87 ms, and the host was busy for the first pair. In one pair at 5,000 a second the p50 was worse: 0.75 ms for 0.69.

What is left has no single cause. With ticks, a node's profile was 20% sending, 14% receiving, 16% sleeping and waking, 12% the log, and 31% its state machines. Allocation was 4%.
A prompt node spends about 400 µs on a tick, and we take most of that for cold caches, which these machines have no counters to show.
A gateway at 300 a second is still woken twice an operation and writes twice, and is now two fifths of the whole. At the peak, half of a gateway is system calls, and its router's goroutine is 8%.

## Each change by itself

| Change | CPU | Packets | Other | Runs |
|---|--:|--:|---|--:|
| No ordinary system call on a request's way | 0.90–0.97 | | The nodes' monitor threads sleep 0 times a write, from 7 | 3 |
| The process's own poller, with no tick | **1.02–1.04** | | | 2 |
| A tick of 3 ms, with teams | 0.87–0.96 | 6.4 to 5.9 | p50 +2 ms | 3 |
| Carried polls on top, as first built | 0.96–1.00 | 5.9 to 4.3 | p50 +4 ms | 3 |
| Carried only within the team | 0.91 | 4.3 to 3.6 | | 1 |
| Not kept: a tick of 4 ms for 2.5 | 0.94 | 4.5 to 4.0 | p50 +3 ms | 1 |
| Not kept: gateways tick at 4 ms too | 0.95 | | p50 +4 ms | 1 |
| Not kept: huge pages for heap and text | 0.97 | | Memory that the budget does not count | 1 |
| A client's writer takes the turn for a reply, and readers share looks | | | The router's goroutine falls from 16% of a gateway to 8%, at the peak | 1 |
| A voter answers a direct poll with no allocation | Not measured | | A gateway still makes two. It [gave wrong answers](bugs/poll-answer-overwritten.md) at first | |

A second run of the three that were not kept had p99s of up to 516 ms, and showed only that the host was overloaded.

## The poller

| Design | Verdict |
|---|---|
| Sleep in a raw call, keeping Go's one processor | The prototype. It stops all other goroutines, keeps the monitor thread awake, and does nothing on several processors |
| One thread that blocks in its own `epoll`, and does all reading | Not built. A disk read's goroutine would wait for it, and a gateway's peak needs several cores for its sockets alone |
| **An `epoll` of our own inside Go's, which wakes each socket's goroutine** | One call makes the process deaf. A message takes one read, not two. We expected that to pay for the extra level, and it does not |

Copies stay in Go's poller, and a writer that finds its socket full ends the ticks. Otherwise a large message would move 32 KiB a tick.

## The signal

A process adds two waits that the kernel measures, and ticks for six times their sum, from 2 to 10 ms:

- How long its thread waits for a processor each time that it is ready (`/proc/thread-self/schedstat`).
- The median of how much later than at best its datagrams arrive, by the kernel's stamps.

Neither counts a pause of the process or its own tick. The first signal, below, counted pauses, so on uneven hosts it started ticks on machines that were mostly idle.

| `bench/mainjob`, seeds 1 to 3, eight cores each | Nodes that tick | Worst 10 s p99 of reads; of writes, ms | CPU, µs | Packets |
|---|--:|--:|--:|--:|
| `uneven-calm` | 0, 0, 7% | 54, 67, 40; 65, 89, 48 | 2,091 to 2,383 | 14.0 to 14.4 |
| That with `--tick never` | | 84, 89, 39; 84, 121, 46 | 2,022 to 2,136 | 14.2 to 14.6 |
| `uneven-busy` | 66, 47, 45% | 283, 223, 164; 324, 258, 213 | 1,129 to 1,145 | 9.4 to 10.8 |
| That with `--tick never` | | 229, 127, 248; 274, 174, 299 | 1,130 to 1,160 | 10.8 to 10.9 |

**On one busy box ticks gain nothing that shows,** and cost a quarter more bytes between zones: a carried poll that meets a pause asks every voter for its value. The tail was worse in two pairs of three, which is within the noise.
A process that waits for a processor finds its input gathered anyway.

**A wrong guess: that the wait for a processor would do by itself.** It was built first. On a real cell of 125 nodes and 256 gateways, packets were what was short. These are single runs, with 6 to 17% stolen:

| Signal | Ticks | Packets | Reads' p50; p99, ms |
|---|---|--:|--:|
| Late frames | About 6 ms | 6.7 | 59; about 290 |
| The wait for a processor | None on seven nodes of eight | 10.0 | 37; about 745, and 2.8% refused |
| Both waits | 2 to 3 ms on six of eight | 6.55 | 49; 193, on the quietest hosts of the three |

A carried read there takes four hops and their ticks, about 14 ms against 4.3 for a direct one. That is the largest gap left in that cell's median.
Where UDP is blocked, only the wait for a processor counts. A delay that twelve datagrams in a row share for 250 ms is taken for the path's own, so that a slewed clock starts no ticks. That rule came after the runs above.

### The first signal

Each frame carries its sender's clock. The receiver takes how much later than at best it reads the frame, less what it chose to wait itself. Others were weighed and not built:

- The kernel's count of waits for a processor sees neither the network nor stolen time.
- A gateway's round trips include the ticks and their longer steps, so they would keep themselves going.

The mean was 20 to 45 µs on half-busy cores, and over 400 while clusters were founded there. The first limits were 300 µs to start and 100 to stop, with a tick of ten times the mean.
**On a quiet machine the p50 at 5,000 a second was then 1.4 to 2.9 ms, against 1.0.** We take it that waking from a tick alone took over 100 µs there, so the ticks of the preload never ended. The limits are now 500 and 300.

So half-busy cores do not tick. There ticks would raise the p99 from 5 ms to 14, and the tail comes before CPU. `--tick always` is the other design, and `--tick never` the old one.

## Carried polls

The carrier keeps the answers until it has all three. So a gateway cannot tell which voter is late, and its second try asks all five directly.

- **A wrong guess:** that a poll's usual voters would do. Those are both of the gateway's zone and the leader, so each carried poll woke a lazy voter, on frames of its own. A count of frames by kind showed it.
- A gateway hedges only once something later has been answered, and a carrier that waits sends nothing. So a quiet gateway's read beside a dead voter went to the leader after half a second. The story `carried_polls` showed it.
- A tick makes timers late, which is how a starved machine knows itself. So the judge is told the tick, and leaves it out.

A third of the simulation's seeds now tick. Every story of a read is told both ways, and three planted bugs are caught.

## Not explained

Gateways were said to take 3 to 6% more CPU than at `ce999f9`. Before any change here they took 0 to 1% more, in two runs.

On the overloaded machine, the unordered case of `closed_at_random.py` let an old write come last in 2 of 300 tries before this work, in 1 of 300 after it, and in 4 of 300 with `--tick always`.
[A late reset](release-0.7/gateway.md#closed-connections) would do that, but it was not traced.
