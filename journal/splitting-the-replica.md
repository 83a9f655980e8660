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
