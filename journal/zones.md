# When a repair may crowd a zone

**The rule for a doomed voter is superseded by `one-queue.md`,** which counts the backlog for each pool, and covers promotions too.

## The problem

A repair that would take over a second dropped the rule on zones, to use every link. After a zone's absence of 20 s, every shard had three voters
in one zone for minutes and showed as healthy. Losing that zone then took 34 of 64 shards down.

Once the status counted such shards as degraded, the planner's model showed that ordinary waves did the same, unseen. All figures here are from that
model: 40 machines, 4,000 shards of 0.5 MB, 50 Mbit/s, and the 25% pool given 30 s. The links' bound is 10.7 s.

## Options

| Rule for a shard with a doomed voter | Even zones: five copies | Crowded | Two small pools left in the zone: five copies | Crowded |
|---|---|---|---|---|
| Use every link (the first release) | 12.0 s | 725 | 14.7 s | 1,638 |
| Never crowd while another zone can take it | not run | | 48.1 s | 196 |
| Crowd once all links together need half of the time left | 12.0 s | 0 | 32.8 s | 781 |
| **Crowd once the links that a shard may use need half of the time left, for the shards that need them** | 12.0 s | 0 | 21.1 s | 1,237 |

I had taken it for granted that crowding bought time. With even zones it bought none: the shards were healthy after 68 s instead of 13, and 2,922 MB
were copied instead of 1,996. But where the zone has few links left, the two simpler rules miss the deadline, so the backlog is split by the zones that
each shard must avoid. A wave that no placement can meet (shards of 2 MB) still crowds 754 shards for nothing: 49.3 s against 48.6 s.

Without a deadline, a fourth copy goes to the best zone that can take it, and a fifth waits two minutes for a silent machine in a better one. The wait needs
such a machine, so a fleet with two zones never waits.

At first any silent machine would do. `scenarios/small/metadata-faults.yaml` with the seed 166889493 showed the price, in the second release too: one machine went with no
notice, the last of its pool, and 8 to 14 of 75 shards sat at four copies for two minutes although its zone was well. It could not even be forgotten, since those shards still named it.
So the wait is now only for a machine whose zone went silent with it. Asking only whether any machine there answers would end the wait when the first one returned.

## Shrinking a fleet

Stopping 12 of 18 spot nodes one at a time with SIGTERM left 258 of 645 replicas on three on-demand nodes, on real processes. Each signal is a notice, two
in a pool within a minute made a wave, and on-demand machines ranked above a pool under a wave. Draining each first did not show it.

A signal cannot be told from a reclamation, and a slow wave should still be avoided. So such a pool now ranks below other spot pools but above on-demand
machines, and below those only if two of its machines were emptying at once. The same run now leaves none there.
