# Tests changed when calls came to be addressed by hash

| Test | Old | New | Why it is as strict |
|---|---|---|---|
| `router.TestLimits` | A call to a shard id that does not exist is refused | A call to a range that is no shard's is refused | A call can no longer name an id |
| The story `backUpAmidTransfers` | Copies each founding shard. The accounts must sum to zero | Creates the accounts first, tells each shard again before its copy, and copies the shards that the depths name. It orders splits if the seed has any left | The sum is still checked, and now also that each account is there once. Its planted bugs are still caught |
| `cluster`'s tests of `NewMap` | Ranges with gaps or overlaps are refused | News of splits in any order gives maps that tile | `NewMap` is gone, and a map can be made only by halving |
