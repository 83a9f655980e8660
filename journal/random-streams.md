# Random streams of the simulation

## The problem

Faults, traffic, disks and network delays all drew from one stream. One more frame shifted every later draw, so each change of the product dealt every seed again.
A good fix was [undone](bugs/copy-of-a-whole-cell.md) for that alone, and a failing seed could not be replayed on its fix.

## Options

| Option | Verdict |
|---|---|
| One stream each for faults, traffic and the network | Not enough, by reading. A fault draws as often as the cluster's state makes it, as in shuffling a shard's members or repeating a call, and so shifts the next fault |
| Pass a stream to each of about 480 places that draw | It would have touched every story, and each new story could pick the wrong one |
| A delay as a hash of its link and its time | Not built. An extra frame makes its receiver take a step, which moves the time of a later frame by microseconds, and the hashes part from there |
| **A current stream, with names and forks** | Chosen. `detsim/streams.go` has the rules. No story had to change |

Two more leaks had to be closed. `mixFaults` counted the time that a fault took towards its length, so the number of faults depended on the cluster. And `await` polled with the script's stream.

## What holds, and what does not

`TestAnExtraPingDealsNoSeedAgain` follows every 50th frame with an empty one. The fleet, the cluster's id, the list of dealt faults and stories, the victims of waves and the verdict must stay the same.

The delays of frames still part after the first extra one, since the system is chaotic. So a fault that strikes "the leader" may strike another machine, and one that is aimed at a move follows that move.
A bug that needs a window of a millisecond still comes and goes with a change. It needs a story.

## What the new deal showed

- [Two leads in one cell](bugs/two-leads-in-one-cell.md), which seed 1 had hidden.
- `TestAnOperationSendsFewBytesBetweenZones` had 1,506 bytes against its limit of 1,500. [It now takes three fleets](changed-tests/random-streams.md).

## Plants that were caught by luck

Four planted bugs were missed under the new deal. `-timing 1` then missed no other. Later changes of the core showed the others.

| Plant | It had needed | Now |
|---|---|---|
| No wait for the fifth voter | One of three seeds to pick the long absence | A story with that absence |
| A spare copy waits for the parking | A seed that made no second copy | The pool's second machine comes after the first copy |
| A survivor is forgotten once it is dropped | Not traced | Another test, which caught it in six deals of six |
| Only the atlas tells that a source may be of another cell | A shard that the other cell's planner did not hold | The test requires every shard to be fetched within 3 s |
| A voter with a signal is never replaced in a crowded zone | A write to fall into a refusal of a few milliseconds: 5 deals of 8 | Clients hardly pause at that time: 8 of 8 |
| A damaged replica trims its log | One seed: 7 deals of 8 | Four seeds: 8 of 8 |
| A doomed standby bars its pool; a mend from a source that is behind | One seed, which `-timing 2` spoilt | Four seeds |

Plants that are left to random seeds were caught after up to 272 seeds in one deal, and 351 in the other. With a limit of 1,000, such a plant would be missed about once in fifty deals. The limit is now 3,000, which costs nothing in any other run.
