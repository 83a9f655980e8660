# Splitting the replica

## The problem

`leader` had 208 methods, `Replica` 148 and `Host` 112, and each reached everything through `l.r.host`. A request waited in seven
places, which counted its memory by hand in 31 paired calls. Seven rules in five files refused a write for what it costs.
A lean append path and a new protocol for transactions are both to land here, and would have met in the same type.

## The steps

| Step | Checked by |
|---|---|
| Move serving to its own package | 200 seeds reached each of about 160 counted states exactly as often as before |
| One waiting room | 200 seeds, and the stories unchanged. The counts moved a little, since reads now expire at another point of the tick |
| One `admit`, and the sweep as a type | 300 seeds, the directed simulations, and the 43 planted bugs in the code that had moved |
| Elections, doubt, handover, rounds, the queue and reports as types | The same counts in 200 seeds |

The counts are a cheap fingerprint: a seed replays exactly, so a move that changes any decision changes them.

## The seam

The plan was that serving sees only propose, applied, saved and resigned. The order of writes does need no more. But admission
needs the group's word on seven things (handing over, parking, pacing, saving, two kinds of space, time on the links), and polls and routing need
its word on the log and the leader. So there are three interfaces, one each for a node, a replica and a term. No member, vote, follower or log crosses them.

| Option | Verdict |
|---|---|
| The group pushes a struct of facts when they change | Rejected. They depend on the roster and on time, so a missed push would be a stale admission |
| Serving asks, through interfaces | Chosen. Only numbers cross, so no request escapes to the heap |
| An iterator over the shards | Tried. It moved each caller's variables to the heap, so it became an index |

The types within the group own their state, and point back at their replica. That is a weaker seam than a package. Elections and doubt
both drive Raft and the log, and an interface for that would have been as wide as the replica.

## The room

| Option | Verdict |
|---|---|
| Count a request once, from its first wait to its reply, in a pooled object | Rejected without a run. A request that is dropped unanswered would leak, and one used after its reply would be another's |
| Lines of values that count on joining and leaving | Chosen. It allocates what it did before, and a pair cannot be forgotten |

## Admission

The throttle ran before dispatch, and is now the first case of `admit`. So a repeat of a logged write, or a late one, no longer pays or queues.
`Unsafe` used to come between two reasons for `Busy`. It now comes before both: after both, a shard without a quorum would have been called busy.
`mayRemember`, the sweep's limit and the links' rules are still functions of their own, which only `admit` consults.

## What it costs

`bench/yardstick` ran both builds at once, three times, on a quiet machine of 32 cores. The figures are CPU an operation over that of `ce999f9`.

| Load | After the first three steps | Nodes' allocations, old and new |
|---|---|---|
| Reads | 1.006, 0.981, 0.995 | 15 to 20, and 16 to 19 |
| Writes | 1.062, 1.011, 1.004 | 189 to 191, both |
| Mixed | 1.011, 0.985, 0.970 | 73 to 74, and 72 to 75 |
| Mixed, at the peak | 1.003, 1.017, 1.028 | 46, both |

With all four steps, and with the other changes of this release to nodes and gateways, on a busier machine:

| Load | In all | Nodes alone | Gateways alone |
|---|---|---|---|
| Reads | 1.014, 1.017, 1.010 | 1.01, 0.98, 1.00 | 1.02, 1.06, 1.02 |
| Writes | 0.989, 1.019, 1.003 | 0.99, 1.02, 1.00 | 1.01, 1.01, 1.04 |
| Mixed | 1.031, 1.033, 0.986 | 1.02, 1.03, 0.96 | 1.05, 1.06, 1.05 |
| Mixed, at the peak | 1.005, 1.025, 1.028 | 0.99, 1.01, 1.02 | 1.03, 1.05, 1.05 |

## What went wrong

A script moved the planted bugs with their code, by looking for their text. It left one that no longer compiled, and put another in the wrong
file, where the same text occurred. The quick check that each text occurs once saw neither. Only planting them did.

## A wrong guess

The review expected the package to lose 500 lines. It grew: the seams, their contracts and the new files' imports cost more than the room and `admit` saved.
The rules themselves were not copies of each other, and each has a fault test that needs it.

`fifo.Drop`, the store's `queue` and `deque` were left as three. The store's is a mailbox between goroutines. A `deque` keeps 16 slots once it is used,
which for the five lines of requests in every idle shard would be tens of kilobytes.

## The second split: replication, elections and rescues

### The problem

The types above owned their state but pointed back at the replica, as in `l.r.host.Roster`. Package `replica` had grown to 70 files and 9,000 lines.
[Takeover and batching](takeover-and-order.md) are to change who gets an entry and when a replica campaigns, and nothing said what that code may touch.

### The result

| Package | Lines | Its types | What it asks of the replica |
|---|--:|---|---|
| `replication` | 1,550 | `Node`, `Leader`, `Follower` | `Group`, 10 methods; `Log`, 7 |
| `elect` | 1,690 | `Node`, `Election`, `Transfer` | `Group`, 13, and one `Status` of 14 facts; `Term`, 4; `Shards`, 3 |
| `rescue` | 1,770 | `Node`, `Shard`, `Leader` | `Group`, 9; `Term`, 8; `Shards`, 5; that `Log` and 2 more |
| `replica` | 5,420 | | |

Each has a type for each lifetime: the machine, the replica, the term. `rescue` imports the other two, and `elect` imports `replication`. All that they see of the rest is in `seam.go` and `raftView`.

### The seams

Only the chosen ones were built. The others were rejected from reading.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do they drive Raft? | They hold the `consensus.Node`, which is a narrow package already | An interface, which is what made the first split give up on elections |
| Return actions, or call? | They call | `Tick` returning a list of actions. A handler reads what its own earlier steps did to Raft, and a list would reorder sends and random draws, so no hash could check the move |
| How do messages cross? | By value | A pointer through an interface moves every message to the heap |
| How does `elect` learn of the replica? | It pulls one `Status`. A handler sees the replica as of its last drain, so that cannot go stale within it | A method for each fact, which is the old struct again |
| How does `replication` learn of the log? | `Commit`, `Applied` and `Term` on each write's path, and one `Extent` for catching up | A package for the log. It is the better end, but the spool and checkpoints would have had to move with it |
| Who owns a follower's record? | `replication`, with exported fields, as Raft's own tracker has | A table for each part, each to be lined up with every configuration. **The price:** `Admission`, `Pledge` and `Confirmed` lie there, and other packages write them |
| Who chooses the synchronous voters in a wave? | `replication` asks its `Group` for the survivors | Importing `rescue`, which needs the followers and so would be a cycle |

The leader's side of admission, the rounds of reads and the queue of repeated messages stayed in `replica`.
So did the tests that run whole hosts, which is nearly all: with a fake `Group` they would no longer check the wiring.

### The election's times

`due`, `urgent`, `round`, the question's stage and its time turned out to exclude each other, since every change went through one function that reset the rest. They are now one timer with six states.
Deposing a slow leader did not fit. It holds while the timer's due time is the one that it set, which survives the granting of a vote. It stays a small struct beside the timer, and takeover is to delete it.
The other times were never states: they went to the candidacy, the replica's own vote, past transfers and `rescue`.

### The checks

Each move left the trace hashes of seeds 1 to 200 as they were on the commit before it. Each plant whose text moved was planted again, and all plants in the core were compiled.

No instruction counter was to be had, and the machine was busy: runs in turn differed by 30%. So both builds ran `BenchmarkAWrite` at once on one core, and shared its weather. The figures are CPU over that of the commit before.

| Move | Three pairs | Allocations for a write |
|---|---|---|
| `replication` | 0.99, 1.01, 1.01 | The same |
| `elect` | 0.97, 0.98, 0.99 | The same |
| `rescue`, its leader allocated apart | 1.01, 1.04, 1.04; again 1.00, 1.00, 0.99 | The same |
| `rescue`, its leader inside the replica's | 0.99, 0.99, 1.03 | The same |

So the method resolves about 3%, and shows no change.

### What it cost, and what it found

The four packages have 1,400 lines more than the one had: contracts, package comments, and one statement to a line. Nothing was deleted, since a pure move cannot.
One unit test [had never reached its case](changed-tests/election-timers.md).
