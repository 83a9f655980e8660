# Three failing seeds of `92107043`, and seven that cannot be replayed

**Found by** a model-made review, which traced the three. None lost data or answered wrongly.

| Seed | Cause | Fix |
|---|---|---|
| 9100002995 | A new machine's seeds were removed while it waited for its cell | [In the product](held-machine-is-told-nothing.md). The seed's course has moved, so it was not replayed with that |
| 9100003395 | The simulation gave newcomers one seed that had not joined yet. Two waits of 18 s passed the limit of 30 | The seed is a machine that has joined |
| 9100004426 | The slowest link was set for five crossings of a large value, and a standby makes six | At first a faster link, and then [in the product](standby-delays-large-writes.md) |

The last two fail at `92107043`, and pass there with only [those changes](../changed-tests/custody.md).

**What they leave.** A new machine can wait 18 s for its cell.

**Not traced.** Seven more seeds failed in work that was never released, three of them with a shard that had no leader or majority. Neither that source nor their numbers were kept.
Of 864 fresh seeds from 9300000000, on the way to 0.9, none failed. That is too few to show a failure that comes once in 2,000.
