# A lean write

**Problem.** A write took 163 allocations in its six replicas, of which the Raft library took 130. It also took up to seven frames, where the three prompt voters need four.
A profile of twelve nodes at 300 operations a second each showed both, and `BenchmarkAWrite` in `core/replica` counts them: six or more real hosts, 500 shards, values of 1 KiB, and no system call.

**Roofline.** Two appends and two acknowledgements, less what shares a frame, and a frame each way for every batch of lazy copies. At 500 writes a second for a team that is about 3.5 frames with one set of lazy machines, and 4.1 with twelve.
Each replica must keep the entry, so six allocations. Copying and encoding 1 KiB for six replicas is about 10 µs.

## Each step by itself

At 500 writes a second. Frames include the roster's pings. The counts repeat exactly. The times are ranges of three runs in turn on a crowded host.

| Step | Allocations | Frames, one lazy set; twelve | Time, µs |
|---|--:|--:|--:|
| Before | 163 | 4.68; 6.89 | 75–86 |
| The leader without the library | 36 | The same | 55–66 |
| News of a commit rides with the next write | 36 | 3.74; 5.94 | Within the noise |
| Lazy members answer by way of their primary | 34 | 3.79; 5.06 | The same |
| A commit joins the waiting append, and 64 riders make a frame | 36 | 3.63; 5.05 | The same |
| One review after a write, and not one a tick | 31 | The same | The same |

The first two times, and the 163, were taken at 1,000 writes a second with one leader. The second step left 33 there.
On real nodes it took an operation from 74 allocations to 33, and from 564 to 483 µs, in one run beside the old build. That run also had the fix of the monitor thread, which is worth 4 to 10%.

## Choices

- **The library still elects.** A whole Raft of our own would have deleted the hand-over between the two, and gained nothing on a write. Elections are where the subtle rules are, and the replica's rules for doubt were tuned against the library's.
  So a leader drops the library once it has won, as a follower already did. `TestALeaderCommitsWhatTheLibraryWould` gives both the same acknowledgements, late, twice or never, through joint configurations and conflicting logs.
- **A term ends as by a restart.** Proposals that no step has logged are forgotten. Handing them back to the library would have needed a second way into its state, for writes that get `UNKNOWN` anyway.
- **No exact window.** The library records every append in flight. A feed records one mark for each 256 KiB, so a member that keeps up needs no memory.
- **A commit keeps its own frame.** Sending one in 100 ms at most saved a frame a write ([patch](lean-writes-rationed-commits.patch)), and the later rows of the table have it. But when a busy leader died, reads of its last keys
  waited 181 ms for the election, against 12, and `TestNoSettledReadWaitsForADeadLeader` failed. The tail comes before packets, so it was taken back.
- **Relayed answers cost two more messages a write,** and gain nothing with one lazy set. They are for cells, where a team's lazy copies are spread over dozens of machines, each of which spoke with all three leaders.

## Not built

- Our own type of entry in place of the library's. One allocation already holds an entry and its numbers, and fifty files would change.
- A pool for the layers of proposed rows. The B-tree lets go of its root when emptied, so it saves two allocations of four.
- Sharing equal replies. The comparison is a cache miss, which costs more than the tiny allocation.

**What is left** is cache misses. No function takes over 7% of the benchmark, and each first touch of a replica, its members or its sessions shows in the profile.

**Idle upkeep** of 500 replicas is about 1.5 ms a second, spread over six walks, of the 17 ms that an idle node took in one run. Pings and wake-ups are most of the rest, and asking the metadata service eight times a second is over a fifth.

## Where it stands

With the commit's frame back, a write takes 31 allocations, and 4.56 or 5.96 frames. That is five times the roofline's allocations, and 1.3 to 1.5 times its frames.
At `2959cda7`, with teams and ticks, three rounds of `bench/yardstick` on twelve nodes gave 0.662, 0.632, 0.684 of the CPU of `ce999f9`, on a crowded host.

The peak did not move. In three runs each of `bench/compare` on a quiet machine, `f468f6b` reached 96 to 102 thousand a second, and `3db85ab` 93 to 102. With 256 connections they made 48 to 51, and 53 to 60.
At the peak the gateway took four to six cores and each node about one, so the gateway is probably the limit. The log's write is about 11% of a lightly loaded node, over half of it in the kernel's submission, and was left as it is.
