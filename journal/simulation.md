# A seed reproduces the failure

## The problem

The dangerous bugs need three or four faults in a given order within milliseconds: a restart while a configuration is
joint, on a disk from before a parking. Real processes play one minute a minute, and cannot replay what they find.

## Options

| Option | Speed | Gap |
|---|---|---|
| Real processes under random faults | Real time | No replay, and no view of what was synced. Kept, for the store, the transport and latency |
| Goroutines under `testing/synctest` | Not measured | It fakes time but leaves the order of goroutines open, so a seed would not replay |
| A model of the protocol | Not measured | Most bugs below were in what a model leaves out: flow control, gossip, the order of copies |
| The production logic in one thread | 3,000 seeds, or 25.6 simulated hours, in 50 s on 8 cores | The logic may do no I/O, and the store and transport are fakes |

The last shaped the product: node, planner and router are state machines, and Raft is never ticked, because its
timeouts are drawn from a source that a seed cannot reach.

## The design

- **The truth is kept outside the replicas.** A ledger per shard records what each disk synced, each vote and each
  applied entry, across restarts. An acknowledgement is held against that, not against the leader's opinion.
- **A seed picks the mix too.** Most seeds leave out most kinds of fault, so that the rest strike often enough to meet.
- **Faults stay inside the promise, so healing can be required.** Before a loss or restart, the harness asks whether every
  shard could still elect. Most of the bugs below are about staying stuck, and only a deadline for healing shows those.
- **Everything is small.** A checkpoint after 256 bytes cuts logs and forces copies within a second of traffic.
- **Stories add what chance does not find.** In 1,000 seeds with no story for them, power failed during a deletion in 14,
  and a voter was asked twice in a term in 12. With a story for each, those became 133 and 147 in 3,000.
- **A situation is counted where it arises,** mostly as a frame is received, and the test requires each count. A story that
  no longer gets where it was aimed would otherwise pass for ever.

## Bugs that it found

A seed holds at the commit before its fix; see the history of `internal/core/replica` and `internal/core/node`.

| Seed | Bug |
|---|---|
| 31, at `951af75` | After a blackout, a leader whose commit index was below its doubtful followers' probed one index for ever. |
| 230 | A follower that had lost entries and its leader bounced rejections for ever. The storm grew one run to 111 GB. |
| 81 of 500 | A leader ordered copies only after its first commit, which needed those copies. |
| 846 | A demoted learner with the longest log blocked voters that had not learnt that the joint state was over. |
| 1410 | A busy shard's log was cut under every copy, so no copy ever finished. |
| 323 | Seeds replaced by empty nodes never found the cluster. |
| 261, 1705 | **Safety.** An old disk from when its shard was parked on it alone elected itself and forked the log. |
| 3774 | A leader parked its shard onto a voter that had just died. |
| 3937 | Two parts of a cell with no machine in common never met. |
| 3889 | A repeated order to rebuild failed after the shard had moved on. |
| 5512 | A follower whose acknowledgement was lost was sent copies that it refused, for ever. |
| 4411 | A machine was listed in a cell that it had not chosen. |
| 13344, 18537, before the stories | Cells lost each other. |
| 15912, 4805, 6773, at `0ee5b1d` | `spotkv recover` passed over a lost shard, because a sleeping replica still believed in a leader that had stepped down. |
| 2217, 6640, at `c848b80` | A node that lost power before it had stored its cell joined another under the same id. The first cell went on sending it copies. |
| 9863, at `ffabcee` | A request to join, queued in the step in which the node entered one cell, listed it in another, which took it for its planner. |
| 364911, at `de405d9` | A demoted leader stepped down without a word. As a learner it could not campaign, so its idle followers kept waiting for it. |
| 367397 | A late report from before a restart raised the planner's count for that node. The node's real reports were then dropped as repeats, and a shard showed as leaderless for ever. |
| 621275, at `f070eb1` | A new leader cut its log under a slow copy that the one before had ordered. The second copy came too late for a wave of four pools, and the shard lost its majority. |
| 380903, 207838 | After every clock went back, a gateway stamped a write with a deadline that the shard had already passed. The first attempt went to a dead leader, so a new stamp was not safe, and the write ended `UNKNOWN`. |

The last four were each found once or twice in over 100,000 seeds, after sweeps of 2,000 had come out clean. At `2081cd1`, seeds
500,001 to 600,000 all pass: about 860 simulated hours, in two minutes on 80 cores. In 11 of them a shard slipped past the promise and was recovered.
The next 100,000, at `f070eb1`, failed in 621275 and 683309. At `55e558b` those two and seeds 600,001 to 650,000 pass.

### The first fix for the lone voter was wrong

At `192c503` a restarted lone voter canvassed its cell, and campaigned if no machine held anything later. That passed
6,000 seeds. But it had to excuse silent machines past their deadlines, and those are the ones that would know. Reading it
suggested two stories, and both returned stale values: in 81 of 104 runs when the voter heard only a machine as out of date
as itself, and in 58 of 81 when the shard was parked on the same voter twice and the other copies were reclaimed.
In the second no machine is left that knows of the later writes, so no canvass can mend it. Since `c848b80` such a voter
never elects itself, and the price is an operator whenever it restarts.

## Where the harness was wrong

- **Eight seeds in 6,000 "slipped past the promise",** which was put down to leaders relying on machines already lost. All
  eight were the fake disk's fault. A log cut to nothing stayed marked as damaged after its next checkpoint, so a later restart
  made blank a replica that had been readmitted. With only that mended, all eight passed without recovery.
  Real slips are rarer: 3 in 21,608 seeds at `c848b80`, each a shard that parked onto, or promoted, a machine lost unannounced within the last 300 ms.
- **Losses past the promise could take every machine** (seed 396794), and the replacements were still required to join. The last machine is now spared. A first version counted only running machines, and so
  spared voters in 188 of 3,089 such seeds where three needed it; a model-made review caught that.
- **The operator ran recovery once,** and in seed 807 before any replacement had joined a cell that had lost every machine. It now waits for one, and
  since seed 683309, where all the replacements chose another cell, adds machines until one does.
- **The idle check had gone slack.** It allowed 16 messages per machine in 2 s, summed over the fleet, which is more than
  a heartbeat for every shard would send in so small a cluster. It now allows each node one audit.
- **A bound on events did not bound memory,** since a storm can grow inside a few frames. Messages are counted too.
- **The check of three pools used the product's constant,** so lowering that would have lowered the check.

## Whether it bites

Checks of inner workings fire first: an old disk that votes is stopped at its restart, before any client is harmed.
That shows little about the checks of the promises, so planted bugs run with the inner checks off, and a panic does not count.
At `ffabcee` all eight were caught within 170 seeds, in 34 s on 8 cores with their builds.
