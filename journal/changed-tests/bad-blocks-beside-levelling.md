# The audit of bad blocks counted the planner's levelling

`TestOneBadBlockCostsOneReplica` failed a run of CI: 4.5 MB were copied to a node with four bad blocks, against a limit of 3.1 MB.
With six runs side by side, it failed in four. At `92107043` it failed in one of four.

## Cause

The test builds an uneven fleet: it replaces one of six spot machines, and restarts another. They then hold from 38 to 64 replicas each.
It took "every shard is healthy, and nothing is being copied" for rest, and spoiled four files.
But the planner begins to level some seconds after the last change, and the scrub needs 20 to 30 s to find the blocks. A trace of the status showed both ways to fail:

- The damaged node held 38 replicas, and was given twelve more. The test counted those as the blocks' cost. Mending had copied no snapshot at all.
- It held 64, and gave some away. If a spoiled file went with one, the scrub found three blocks, and the test waited for the fourth. This way was inferred from the logs.

So the system was right, and the test measured something else.

## The replacement

The fleet has five spot machines in five pools. Each then holds every shard, so there is no copy to level, whenever the planner looks.
The blocks, the waits, the traffic and the other checks are unchanged.

The limit was 12/64 of what the node holds, which came to between 7.1 and 12 replicas. The node now always holds 64, so the limit is 7.

## Moves are back

A sixth spot machine now shares a pool with one of the five, and those two are drained in turn from the spoiling of the blocks until they are mended: 13 times in the first run.
The damaged node is alone in its pool, so it holds all 64 shards throughout, and the limit stays at 7. It can be the source of those moves.

A model reader who had not written this found the limit and the checks unchanged. The count of drains is only logged, but a drain that fails, or does not end, fails the test.
