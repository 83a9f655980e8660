# Counting a shard once during a handover

## The problem

While shards moved to an added cell, the status showed 27 of them where there were 21. It was first seen as a machine was lost, so that was the guess at the cause.
Asking all along showed otherwise: 35 of 216 answers were too high, all through the handover. The new cell counts a shard at its leader's first report. The old one keeps it until the next [tidings](added-cells.md) have gone there and back, which takes up to a second.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The old planner drops a shard whose leader has resigned | If the election then fails, nobody counts a shard that is down |
| The asker repeats until the healthy shards cover each hash once | That says nothing while any shard is degraded, and a handover lasts many minutes |
| Each cell lists all its shards | 200,000 entries in every status |
| **Each cell lists those that may be moving, with their terms and what it counted them as** | The asker keeps the later term's. No planner decides anything differently |

The first version listed only shards with a spot member in another cell. One of about 790 answers was still too high, presumably since an empty shard can be rid of its guests within that second.
So a shard whose leader is new is listed too. Then none of 907 answers was wrong, in six runs. `status_during_a_handover.py` is that check.

## Limits

A cell lists at most 1,024 shards, and a planner of release 0.9 none. The machines' counts of replicas are not corrected.
