# A standby for each shard

**The wait for replacements, the windows and the treatment of a hung disk are superseded by `one-queue.md`.**

## Problem

At `16adb7a` a wave cost what its bytes cost. With 1.8 GB a node, writes' p99 went from 2.7–4.0 ms to 5.1–7.2. Paced to the 76 MB/s that 20 GB nodes need with
120 s of notice, it went to 9.6–15.7. With 30 s of notice, no link of 1 Gbit/s empties such nodes in time. Pacing had been mended twice already.

## Options

All on one box, with a core and a disk in memory for each of 24 spot nodes. A quarter get 30 s of notice. Cells are writes' p99 of the worst ten seconds, in ms.

| Option | Calm | Wave | Five voters, s | Verdict |
|---|--:|--:|--:|---|
| Copy by the deadline (`16adb7a`) | 2.7–4.0 | 5.1–7.2 | 19 | Grows with the data |
| Move tables in a process of idle priority (a prototype) | 3.1–3.3 | 4.9–5.4 | 18 | Gains little, and still has the deadline |
| Copy at the spare rate, past the deadline (a model) | | | About 300 at full size | Two more pools lost in that time took the majority of 669 shards |
| A sixth copy that does not vote (a prototype) | 3.0–4.2 | 3.5–5.1 | 5 | **Chosen:** no byte has a deadline |

As built (`45ea5c4`, three runs), calm was 3.2–4.2, the wave 4.4–4.8, and five voters took 4 to 4.5 s. Those waves ran to the last standby, 231 s, where the table's
ran for 27 s, and on other hosts. `bench/fleet/wave-no-standbys.yaml` would compare both ways on one commit, and has not been timed at this size. So the choice rests on the table.

## Choices inside it

- **The planner orders a promotion,** in batches. [That has a page of its own](promotions.md).
- **A silent voter changes places with the standby,** and is not removed. So a false alarm costs no copy, and the timeout can be 1.5 s.
- **A rebuild waits for the lost machines' replacements.** With two copies in each zone, the zone that lost the pool takes the whole rebuild. The prototype put it on
  that zone's four survivors, which then had to be levelled again. Waiting moved 1.01 times the bytes lost, and none between zones. The wait is bounded, since replacements may never come.
- **The planner's window counts sources as well as destinations.** At first destinations queued behind one survivor while its neighbours idled: 43 MB/s where
  four sources allow 67, and 306 s for the rebuild. Counting sources gave 65 MB/s and 231 s (`3f326b4`).
- **A standby never slows its shard.** A lagging voter paces the writers. A standby that they outrun is dropped, and tried again a minute later.
- **No machine takes standbys beyond twice the mean.** Otherwise a small sixth pool would hold a copy of everything.

## The price

A fifth more disk. Peak throughput on six nodes is about a quarter under the first release's, of which the sixth copy is one part ([figures](busy-gateway.md#what-is-left)).

## Wrong guesses

- We took a wave without bytes to be free. On one box it is. On [separate two-core machines](release-0.7/benchmarks.md#results) the promotions' packets alone tripled the writes' p99 for four seconds.
- We expected the destinations to limit a rebuild, since there are few of them. It was the sources.
- We treated a machine whose disk hangs for 3 s as leaving, which was right when a replacement cost a copy and took long. Now its voters are replaced at once,
  and one hiccup uses up a machine's worth of standbys. Letting those voters change places, as silent ones do, is untried.
