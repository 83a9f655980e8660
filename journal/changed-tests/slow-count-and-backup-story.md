# A slow count, and the story of a backup

| Test | Change | Why |
|---|---|---|
| `TestASlowLastStepGivesWayToWrites` | Each step of the split takes a second, and no longer each job of any kind. The limit of 300 ms is the same | It failed on 3 of 40 seeds. Slow jobs make a leader hand over, and the next had to read the key from its disk. So the write was itself a slow job, and waited for no split. Without the search for alarms of `f6c1b014` it failed on 7 of 60. It now passes on 100, and its plant is still caught |
| `backUpAmidTransfers` | If no replica has kept a shard, cells share shards, and every voter has joined since the story began, it takes another backup. One of three must pass every check | In seed 17995135940773 at `45dd15d0`, a shard went home to its founded cell during the story. A real backup then begins again, and the story did not. Waiting for shards to get home first was wrong, since the fuller cell takes none. So was waiting for 20 s without a move, since a split can start one |
