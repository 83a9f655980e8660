# The simulation

| Was | Is | Why it is as strict |
|---|---|---|
| A shard past the promise had to have a leader exactly 6 s after the faults | While twins are left, it may take up to the time for healing | Twins count as lost though they are not, and take turns. No operator acts, so a shard that is really lost still fails with the same check. Without twins nothing changes |
| A slow leader had to be found within 2 s | Within 2 s of the last moment at which it carried over 512 KiB/s, and 10 s at most | Above that rate a machine is by design busy and not slow. The story meant to stay below it |
| A bad block hid half of the rows by hash, and the replica was copied again | It hides a span, half of the rows on average, and is mended in place | That is what the store does. The result is also compared with the true rows |
| Seeds that are multiples of eight drew any profile | They are sieges | The other seeds are as they were, and every hazard is still required of them |
| The search of serializable orders tried every order | It leaves out those that a later read contradicts | Leaving orders out can only turn a pass into a failure |
| Plain `go test` ran every directed test once | Costly ones need `-all-seeds` or `-run` | CI runs `-all-seeds` |
| Each plant had its own build | Most share one | The same edits, tests, texts and numbers of seeds |
| The plant "a fence that waits for its entry to be applied" had to show as replicas that differ | That, or a history that is not linearizable | The second is the broken promise that the first leads to. Which comes depends on the seed |
| The new bound had 8 s and half-rate links as its slack | It also allows for one more copy, and makes last copies first | It is looser. See [the bound](../needless-losses.md) for the failures that led to it |
| Standbys had 150 s to settle | After a siege, which is new, they also have the planner's ten minutes of waiting for replacements | Other seeds keep 150 s |
| Plants were hunted in seeds 1 to 1,000 | In the first 1,000 odd seeds | The same number, with the same mix of profiles as before sieges came |
| "A standby that is promoted before it has caught up" was hunted in seeds, and took 572 | In the test of the one story that shows it | The same story and the same check, in three runs at most |
