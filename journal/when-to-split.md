# When a shard splits, and what many small ones cost

## The problem

Users chose their shards on the first day. Nodes can now split one, so something must decide when. Nothing is ever merged, so each needless split is kept for good.

## What was chosen

The planner orders splits, from its one queue, after leadership and before routine moves. It learns children from the depth in their parents' reports.

| Question | Choice | What else was weighed |
|---|---|---|
| At what size | Between 48 and 96 MB, evenly on a log scale, by the shard's id | One limit. Hashes fill evenly, so all shards would split within the same few percent of growth |
| At what load | Over 2,000 requests a second and over half a machine's share, for 30 s | A multiple of the mean shard's load. With Zipf keys that splits quiet clusters for ever |
| A hot tag | Leaders sample tags as they do keys. One with half of a shard's load stops the split, and is named in the status | Summing the ten hottest keys by tag. A tag of a thousand keys has no hot key |
| A large tag | No shard gets under 1/64 of the mean one's hashes. That wastes up to seven shards for each such tag | Measuring tags' bytes, which needs a scan |
| In a wave | None while any machine has a notice, or for 3 s after a repair | |
| The order | It does not count as the shard's order under way, and is repeated after 6 s | An ordinary order. Those lapse in 300 ms, and a shard that seems to ignore them rests for up to 2 s, which would delay its rescue |
| The switch | In the atlas, with a stamp. The latest in any row holds for all cells | A flag on each node, which a change of planner would flip |

A child takes some milliseconds to report. Until then it stands as its parent last did, or every split would show in the status as an unavailable shard.

## What many small shards cost a small fleet

`test/growth/small_shards.py`: six spot nodes and five on-demand ones, 20,000 small keys, three runs each, in turn. A spot node has a replica of about five shards in six.
The machine's load was about 100 on 24 cores, so the times are upper bounds.

| Shards | Most memory on a node, MB | Idle CPU of a node | `DBSIZE`, s | Healthy after a restart, s |
|--:|--:|--:|--:|--:|
| 256 | 96, 95, 96 | 0.8, 0.8, 2.4% | 0.02, 0.04, 0.11 | 1, 1, 1 |
| 4,096 | 209, 234, 184 | 2.0, 2.4, 3.3% | 0.24, 0.50, 0.36 | 1, 2, 1 |
| 12,800 | 468, 476, 471 | 4.1, 5.1, 6.3% | 1.35, 1.82, 1.64 | 6, 3, 2 |

That is 30 KB a shard on each node. So a cluster that once held 650 GB still fits six machines with 2 GB. One that held 10 TB would need 6 GB on each, and is better restored into a new cluster.
