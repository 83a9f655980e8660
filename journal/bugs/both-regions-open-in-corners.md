# Both regions took writes, in three corners

**Found by** reading, when [calling a cut-over off](../calling-off.md) was built. Each was then shown as below.

| Corner | Cause | Fix | Test |
|---|---|---|---|
| `--abandon` and the second region's cut-over run at the same instant, on a server that ignores conditional writes | Each saw no verdict, wrote its own, and read that back | Each side stores a claim before its verdict, and looks for the other's claim afterwards. If that is there, and the server is seen to ignore conditional writes, it fails | `TestOneSideAtMostWinsAVerdictWithoutConditionalWrites` plays 4,096 orders of their steps. It has no script |
| The follower reads a copy of the place, or runs 0.10 | It leaves no verdict where `--abandon` looks, and reads none from there | A follower notes in its place, every 30 s, that it reads there. After a sealed end, `--abandon` needs a recent note, or `--accept-data-loss` | `follower_of_a_copy_opens_too`, `old_follower_opens_too`, `TestAnEndIsCalledOffOnlyWhereAFollowerHasLatelyRead` |
| `recover` has recreated every shard of a region that was cut over, by force or as planned | No shard knew of the feed, so the shipper took the cluster for one that had moved on | A cluster with no feed, whose shards have all been recovered and know of no cut-over, is shut by a shipper that finds its feed ended | `recreated_region_takes_writes` |

**Other ways.** To refuse a server without conditional writes at the second command would leave both regions shut, after the first has stopped.
To have the follower prove that it reads no copy needs a fact that copies do not keep, and none serves both a directory and S3. It would also burden every cut-over, and not only the rare call-off.

**Cost.** `--abandon` after an end needs `--accept-data-loss` if there is no follower, if that has been away for five minutes, or if it may not write to the place. Without conditional writes, both commands may fail.
A cluster that has outlived a forced end by `--unfollow`, and has since lost every shard, is shut by a shipper of that old place.

**What is left.** A second follower on a copy, beside one that reads the place itself, is not seen. Nor is a cut-over that is pointed at a copy within five minutes of its follower's last note.
The recreated cluster takes writes from `recover` until a shipper or `backup --cut-over` runs there, as any region does that was only cut off.

## A second feed hid the first one's end

A model tester found a fourth. A shipper or a live export with a new place, on a cluster that had been cut over, sealed an end of its own over the first. `--abandon` then asked only the new place, and opened the cluster.
The record now keeps every feed's end, and each must be called off. `TestALaterFeedDoesNotHideAnEndThatWasTakenOver`, `second_feed_lets_abandon_open_both` and `second_feed_hides_a_call_off` show it.
