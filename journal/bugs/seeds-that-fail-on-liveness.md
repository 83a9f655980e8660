# Two seeds fail on liveness (open)

**Found by** the seeded simulation: 38,431 fresh seeds at `5299f5a`. None failed on safety.

| Seed | How it showed |
|---|---|
| 2900026904, 2900015372 | Under a second after a recovery, with the cluster healthy, a write got `NOTAPPLIED`: the shard "has no replica that answers" |

**Cause.** Not traced. The gateway probably still has the route to the lost voters, and fails fast.

**Fix.** None has been tried.

**Test.** `TestOpenBugSeedsThatFailOnLiveness`, which is expected to fail.
