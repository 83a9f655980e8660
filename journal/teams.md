# Teams

## The problem

At 300 operations a second a node, nothing batches, since a node's shards are spread over about 60 prompt peers. The least is two. A prototype reached that only in six equal pools, with balancing off.
The old sets of machines also decayed in every wave.

## Who is prompt

| Option | Outcome |
|---|---|
| A hash of shard and machine | The old rule. Even one set of machines has every peer prompt |
| The lowest id in the zone | Needs no state, but a replacement's id is random, so the planner cannot steer |
| A team number in each machine's record | Gateways would also need each shard's team |
| **The order of the configuration** | Chosen. Routes carry it, new members come last and so are lazy, and one entry changes it. No quorum depends on it |

## The mechanism

Only the three seats are structured. Lazy voters and standbys are levelled as before, with a lean to machines that hold the team, and that absorbs unequal pools.
A fixed layout on a line was weighed and not built: the loss of one machine would shift about a quarter of its zone's data.

There are as few teams as leave a seat with an even share of six copies: a sixth of the machines in equal pools, and as many as the largest pool has machines otherwise.
Teams are added when the fleet has grown by a tenth, and ended only when a seat cannot be filled, so that a rollout ends none.

All figures but the last paragraph's are from the planner's model, one seed each.

| Fleet | Prompt peers: founded | During a wave | After ten waves | From a scattered cell | Bytes that moved for that |
|---|--:|--:|--:|--:|--:|
| 24 in equal pools | 2 | 2.4 to 4.5 | 2 | 13 to 2 | 41% |
| 24 in unequal pools, with anchors | 2 | 3.4 to 5.0 | 2 | 13 to 2 | |
| 125 in unequal pools, with anchors | 2 | 4 to 9 | 2 | 62 to 2.08 | 77%, in 2.5 hours at 20 GB a node |

## Odds, size and rebuilds

*Exposure* is the threes of machines that hold some shard's majority, over all threes of spot machines. An earlier model gave 2.6% for the old sets.
The time is until every shard has four copies, after a pool and one more machine die silently, without standbys. It was under 5 s.

| Sets drawn freely for a team | Exposure of 125 machines; with anchors | Time; with anchors |
|--:|--:|--:|
| 1 | 0.8%; 0.6% | 8.5 to 8.8 s; 8.6 to 13 |
| **8** | 1.5%; 1.3% | 7.1 to 7.9; 6.8 to 9.1 |
| 64 | 3.2%; 2.5% | 5.8 to 6.8; 5.5 to 7.9 |

So a loss of majorities is about half as likely, and larger: three seats hold 400 shards, where the worst three held 45. A seat's death needs up to twice the elections. Rebuilds have fewer sources, and take half as long again.

## What failed

- Letting teams outrank the spread over families reached two peers at once, but left a better spread unused in 14 of 20 random fleets. Spread now wins. A seat may crowd a family only if one more step mends that; without that look ahead, scattered cells stuck at 4 to 5 peers.
- Three seats of one family never get their shards. That is now a flaw, like two in a zone.
- Queueing a team's copies together swamped their sources: 21.6 s against a limit of 20.
- A new seat filled up with other teams' standbys. It now counts what it has yet to get.
- Evening out bytes at once moved the leader of a shard that had just grown. Teams now wait 30 s.
- Holding levelling back while replacements are awaited moved more bytes, not fewer: 2.8 times the loss against 2.5.

## Standbys do not wait

At true size a wave left every shard without a standby for 11 minutes. They are now rebuilt at once where their zone has room, and wait only to cross zones, or two minutes for a lone silent machine.
What survivors build before the replacements come moves again. With 23 to 46% built by then, 1.3 to 1.6 times the lost bytes moved. In a fleet of 25 replicas a machine, with most built, it was 2.9, since [teams were formed twice](bugs/teams-repair-slowly.md).
None of it crossed zones, so it is not billed. A second wave without standbys costs more.

On real processes and 32 quiet cores, once each: `wave.yaml` had five voters after 4.5 s, and a worst p99 of 5.1 ms for reads and 13.8 for writes. The demo passed.
