# The parts of a node

**The problem.** `Node` had 158 methods and `Roster` 103. Each job of a node had a struct for its state, but its methods were `Node`'s,
so any could reach all the rest. The judgement of slowness was a quarter of the roster, and used only its public side.

**Options.**

| Option | Outcome |
|---|---|
| A package for each job | Done for `core/slowness`, which needs only the table and an outbox. Not tried for the node's jobs: each needs the table, the replicas, the time and the stored identity, and their tests drive whole nodes |
| Types that embed `*Node` | Not tried. It lowers the count and changes nothing |
| **Types that share a `site`, and name the other parts that they need** | Chosen. A site has the table, the host, the outbox and the time, and leads to no part. So `New` shows every arrow between parts, and none leads back to `Node` but the keeper's question for the identity |

`Node` is left with starting, dispatching messages, its health, reports and planning: 52 methods. `Roster` has 77.

**How it was checked.** The simulation prints how often each kind of event happened. A pure move must leave those counts the same, and for 150 seeds they were,
after slowness and after fetching and space had moved. After the largest move one seed differed. The first guess, that the planner now got its machines a moment earlier, was wrong.
A trace showed that a refused `SetStandbys` no longer waited for a write to the disk, which was meant.

**Lines.** The moves added 98 lines of declarations and wiring. Removing checks for nil maps, a second table of machines and some helpers took back 75, a third of them in `wire/relay.go`.
So the split did not make the code shorter.
