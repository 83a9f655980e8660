# Four seeds fail on liveness (open)

**Found by** the seeded simulation: 38,431 fresh seeds at `5299f5a`. None failed on safety.

| Seed | How it showed |
|---|---|
| 2900026904, 2900015372 | Under a second after a recovery, with the cluster healthy, a write got `NOTAPPLIED`: the shard "has no replica that answers" |
| 2900033735 | A large value was sent again |
| 2900015279 | The sweep held up a writer |

**Cause.** Not traced. In the first two the gateway probably still has the route to the lost voters, and fails fast.

**Fix.** None has been tried.

**Test.** `TestOpenBugSeedsThatFailOnLiveness`, which is expected to fail.
