# In a saturated cell some writes outlast their hold (open)

**Found by** CI, in `TestBusyCell/cell-overload.yaml` with seed 378892144.

**How it showed.** 53 nodes and 64 gateways on 8 processors were offered three times their rate for 20 s. The cell served 8,087 a second and refused 18%, as it should. But 32 writes got `UNKNOWN`,
against a limit of none. No write was lost and no answer was wrong. A slower machine gives far more: see the table below.

**Cause.** A leader is short of processor time while the cell's median node is not, and nothing holds requests back from one node. A temporary trace followed each failed write through gateway, transport, leader and log.

- About 130 threads are ready to run on the 8 processors. Linux shares those evenly, so a node with work gets about 4% of one, in slices of 2 to 3 ms. The median step of 40 to 100 ms used 2.6 ms of processor time, and that of over 400 ms used 23.
- A node that needs more than its share falls behind. That is the leader of the hottest key, or for a second any node: a third of the steps of over 400 ms were near a garbage collection, and 3% of those of 40 to 100 ms.
  In one run, 28 sampled writes that failed had leaders that spent 1.1 to 2.1 s of the 2.5 s in steps of over 40 ms. One shard had 39 of its 67 errors.
- The window holds the median node's queueing near 40 ms, as designed. The two busiest nodes meanwhile had median round trips of 157 and 211 ms, and a p99 of 770 and 900. A write needs several such turns, and its median from sending was about 450 ms.
- Of those 67 writes, 32 were evaluated in the first half of their hold and still not answered in time, 23 were evaluated later, and 12 never. The time before that went to the window (up to 800 ms), the leader's inbox, and attempts that a
  transfer of leadership or a false verdict sent round other voters. On the hot shard a write also waited 0.5 to 0.9 s for the entry before its own.
- It is not the network: of 12,744 frames that came over 300 ms late, one was on a connection that had had a packet out of order. No write to the log took 400 ms, its own wait for a processor included.

**Fix.** None. A leader refuses a write that would wait over a second behind others, but it learns of its own stall only after it has taken the writes that the stall will catch.

**What else was tried.** Each row is one run with a seed of its own, on eight cores of a shared virtual machine. All but the first had the trace, which costs processor time too, and two had a sampler of threads beside them. *Stolen* is the seconds that the host took from those cores.
The unchanged runs differ so much that these show only that no change was a fix. None was kept.

| Change | Stolen | Served a second | `UNKNOWN` | Other errors |
|---|--:|--:|--:|--:|
| None | not read | 5,210 | 44 | 4 |
| None | 7.9 | 5,765 | 6 | 0 |
| None | 2.5 | 5,023 | 263 | 85 |
| None | 28.6 | 3,105 | 1,506 | 3,157 |
| None | 0.5 | 5,026 | 66 | 1 |
| None | 0.4 | 4,148 | 791 | 445 |
| The generator takes no priority, and so lags by 3 s | 13.9 | 5,153 | 192 | 49 |
| A call keeps its place in the window for 20 times the queueing | 4.3 | 3,656 | 282 | 41 |
| That, and the window follows the mean of each node's worst trip | 13.8 | 2,449 | 311 | 192 |
| An entry waits only 50 ms for the one before | 0.8 | 3,833 | 333 | 69 |
| That, and neither leader nor gateway begins a write with less time left than writes have lately needed | 0.9 | 5,423 | 67 | 819 |
| The same | 0.2 | 4,686 | 0 | 400 |

A smaller window did not free the processors. With most gateways at the least window, the median round trip was still 43 ms or more, and the cell only served less.
The last change left no `UNKNOWN` among writes that were evaluated late, but turned hundreds away, and a stall that begins after the evaluation still catches its writes.

Gateways now [hold back the calls for a node that is behind](../overload.md), and a waiting call replaces its leader. With both, three runs side by side on an idle machine had 15, 26 and 178 errors among about 115,000 operations.
Most came in the first five seconds. They were not traced. Each of 64 gateways may have eight calls at any node, so that window hardly binds here.

`cell-storm.yaml` meets such errors too where its calm already fills the processors. At about 1,900 µs of processor time for an operation, on a machine busy with other work, six of seven runs broke that limit alone,
with 1 to 938 errors. Two of three did at `54dfc73`. Those runs were not traced.

A leader that is starved while it has one large command does the same (`test/faults/transactions/large_command_unknown.py`: 4 of 6 and 2 of 6, and no result appeared later). The gateway cannot mend that: it hears nothing, and a leader that has
logged the write looks the same as one that has not. Only a longer hold would learn which, and libraries send the write again after 3 s.

**Cost.** A saturated cell gives errors that are not safe to retry.

**Test.** `TestBusyCell/cell-overload.yaml`, with its limits and rate unchanged. It is expected to break its limit on client errors, and no other.
