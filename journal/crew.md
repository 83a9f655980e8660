# The gateway's crew, and what bounds the peak

## The problem

With one request a connection, six nodes and a gateway served about 120,000 operations a second. The target is three times etcd, about 230,000.
At light load an operation took 0.60 of the CPU of `ce999f9` with ticks, against a target of 0.40. **Both targets are still missed.**

**A wrong guess, held for a long time, was that the gateway bounds the peak.** It took six cores, and the nodes about one each on average.
On 24 cores of an otherwise idle machine, four gateways served 109,000 to 118,000 in three runs, and one served 98,000 to 122,000 in four. A profile by process showed why:

| At 120,000 a second | Cores |
|---|--:|
| Each of three prompt nodes. Six nodes make one [team](teams.md) | 1.5, of which its one thread about 0.75 |
| The eight other nodes together | 1.3 |
| The gateway | 6.0 |
| Of that: reading and writing sockets; the router's thread; [looks](given-up-writes.md), under one lock | 1.9; 0.63; 0.55 |

So several threads are near their end at once, and 16 cores would be full at 150,000. `bench/yardstick` now shows the busiest node's thread.

## The roofline

230,000 a second on 16 cores allows 70 µs an operation with no core ever idle, and so about 60. The floor, which only sends the messages, took 13 to 16 µs in an older run.
A gateway's two system calls for a client's request are about 14 µs here, with the kernel's work for the other end of the loopback.

## Each change by itself

*Quiet* is 22 cores of an idle machine, and *crowded* eight cores of an overloaded one. The load shares them. Unless marked, these are three runs each in turn, on 2,048 connections.

| Change | Where | CPU, µs: nodes + gateway | Thousands a second | Verdict |
|---|---|--:|--:|---|
| Before | Quiet | 47–58 + 47–50 | 125, 134, 145 | |
| **The crew** | Quiet | 48–50 + 36–39 | 145, 151, 145 | Kept. At light load, a gateway takes 0.89 to 0.97 |
| Nodes on two processors, not eight | Quiet | 41–44 + 37–39 | 147, 155, 145 | No: the p99 rose from 31 to 35–37 ms, and a script and a checkpoint would take both |
| Two teams for six nodes | Quiet | 57–60 + 37–38 | 151, 146, 147 | No. Ordered pipelines rose from 68–77 to 85–88, but light load cost 5 to 9% more |
| That, and huge pages for the heap | Quiet | 59–74 + 37–43 | 97, 101, 148 | No. Two runs had p99s of 124 and 217 ms, probably from collapsing pages. On crowded cores they saved 2 to 7% at light load |
| Each loop locked to a thread | Crowded | 76–77 + 50–52, for 66–83 + 44–57 | 40–42, for 37–47 | No gain |
| **A leader confirms reads with its team** | Crowded | 65–68 + 50–54, for 66–75 + 47–53 | 38–43, for 39–43 | Kept. Packets fell from 0.23 to 0.17 |
| The same, for ordered pipelines | Crowded | 90–97 + 21–23, for 101–106 + 23–24 | 38–40, for 33–35 | |

Each design that lost is a line or two: `maxNodeThreads = 2`; `teams = max(teams, most)` in `teamsFor`; `madvise` of every large mapping with `MADV_HUGEPAGE` and `MADV_COLLAPSE`; `runtime.LockOSThread` in `Loop.Run`.

## The crew

Each client had a goroutine to read and one to write. A command woke both, on cold stacks, and queued for the look's lock alone.
Now the poller and the router put a client on one queue. A worker takes up to 16, reads those with input, looks once, and gives each its turn, which also writes its replies.

- **One queue, and not a loop for each processor.** With fixed shares, each event at a middling load wakes another thread, and one deep pipeline holds up its neighbours.
  A further worker is called only when more clients are due than there are workers.
- **The rule for closes is unchanged:** no input is handled before a look that began after its read.
- **TLS clients kept their goroutines,** and gained nothing, [until later](cost-at-the-peak.md#tls). A read of TLS may write, and so wait behind a client that has stopped reading. No worker may wait for a client.
- A write that the socket does not take whole goes to the client's own goroutine, with its deadline as before.

## Reads at the leader

Near saturation most reads go to leaders. A leader confirmed them with the other voter of its own zone first, a rule from before teams.
That voter is lazy, so it was woken for frames that held nothing else. Teammates get a frame in every step anyway. The price is that both questions cross zones, where one did.

## Where it stands

`ad06234e` against `ce999f9`, on an otherwise idle machine of 32 cores. It has all other work up to then too. The host was busy during the old build's third `bench/compare`.

| Measure | `ce999f9` | Now | Target |
|---|--:|--:|--:|
| Peak of `bench/compare --quick`, thousands a second | 89, 116, 63 | 131, 155, 142 | About 230 |
| CPU an operation there, µs | 161, 124, 191 | 93, 85, 84 | About 60 |
| p50 at 5,000 a second, ms | 1.07, 1.00, 2.85 | 0.89, 0.94, 1.14 | No worse |
| p99 there | 3.39, 3.04, 11.39 | 2.66, 2.62, 3.20 | No worse |
| `bench/yardstick` on twelve nodes, µs | 554+237, 513+215, 539+226 | 535+264, 450+228, 466+233 | |
| As a ratio | 1 | **1.01, 0.93, 0.91** | 0.40 |
| p50 there | 0.82, 0.75, 0.78 | 0.90, 0.79, 0.82 | |
| The ratio with `--tick always`, at a p50 of 7.2 to 7.6 ms | | 0.55, 0.53, 0.54 | 0.40 |
| `cell-overload.yaml`: served a second | | 8,429, 9,040, 6,497 | 7,500 |
| Its errors; its false verdicts | | 0, 0, 11; 228, 315, 605 | None |

- The yardstick's three builds ran at once, each on eight cores of its own. Earlier ratios were taken with two builds on the same crowded cores, where some nodes ticked. On quiet ones none does, and a gateway still takes 3 to 11% more than at `ce999f9`.
- With ticks, an operation is three times the floor of 0.18. At the peak it is 1.4 times what the target allows.
- etcd was not in this run. Against its earlier 76,900, the peak is 1.7 to 2.0 times. Its best samples within the limit were 74,000, 58,000 and 30,000 in the run below.
- All three overload runs failed the scenario, also by a worst p99 of 0.84 to 0.98 s against 0.5.
- In the first run, three samples on 4,096 connections or more had p99s of 340 to 455 ms, and a longest wait of 1.6 s. That did not recur, and was not traced.

An earlier run met a host that kept its processors waiting for up to a quarter of the time. It shows only that: `ce999f9` had peaks of 107, 51 and 19 thousand, `f57aa524` 69, 37 and 73, and etcd 19, 58 and 17.

## What is left

The profiles are flat. At the peak, no function of a node's thread takes over 3% of it by itself, and the largest are first touches of a shard's state.
At light load without ticks, a node is 22% sending, 17% sleeping and waking, 16% receiving, 11% the log and 23% its state machines. A gateway is 24% sleeping and 26% in the kernel's sends.

| Not built | Its share, by the profile | Why not |
|---|--:|---|
| No check of the log's name after each sync | 2 to 3% of a light node | It keeps a write to a deleted directory from counting |
| The mark in mapped memory | 1% | A killed process could leave half of one |
| Asking for a socket's backlog only at its own next read | 2% of a gateway at the peak | It changes the rule for closes |
| One confirmation of reads for each peer, not each shard | About 8% of a node's thread | A new protocol for that much |

A third less needs fewer wake-ups or fewer shards touched. Shards that share a log gave 0.46 of the CPU at the peak in a prototype, but each shard is to stay its own group.
