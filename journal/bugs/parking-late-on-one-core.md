# Thousands of shards on one core do not always park in time (open)

**Found by** `test/faults/waves/many_shards_park.py`: five nodes share one core and 8,000 shards, and four get 30 s of notice.

**How it shows.** Some shards have not parked by the deadline, and need `recover`. Sometimes the status first counts all as parked, and reads get `NOTAPPLIED` ("a leader that does not answer").
In the one such run that was traced, the status then showed 834 as unavailable, so it is the same loss.

**One cause, fixed.** Since `93c05bf` every imperilled replica stayed awake to offer a salvage, also with nobody to offer it to. So doomed nodes again reviewed their waiting leaders ten times a second,
which [parking in time](../parking-in-time.md#on-a-starved-core) had ended. They took about twice the processor time, which the survivor lacked.
Now such a replica sleeps while a voter stays. News of a member, a request for a leader or for a copy, and upkeep wake it. `TestDoomedReplicasSleepWhileAVoterStays` fails without that.

These are the shards without a majority in three runs each. The check's story ran on quiet cores with a profiler in two nodes, which makes it harder.

| Build | The whole core | Another program takes 30% |
|---|---|---|
| `f468f6b` | 117, 0, 0 | 7,490, 0, 3,615 |
| Before the fix | 7,190, 2,927, 630 | 5,441, 6,294, 7,345 |
| With it | 0, 0, 538 | 0, 435, 3,244 |

Runs vary widely: in one each with 40% taken, the build before the fix passed and `f468f6b` failed.

**What else was tried.** A tick that only repeats the offer left 3,118 and 3,884 with 30% taken, since the list of waking replicas was still walked every 5 ms.
The first suspect was the spacing of salvage orders. But a voter that stays and has a leader is sent none.

**What that left.** With that fix, the check itself passed 5 of 9 runs on cores of its own and 1 of 2 on shared ones, while the box's load was about 60 to 110.
On cores of their own, the build before the fix passed 3 of 4 and `f468f6b` 3 of 3, two of each at a load of about 25. So the check's own counts show no gain, and some regression may remain.

In two failed runs, parking began in earnest only about 13 s and 6 s into the notice, ran at 700 shards a second or more, and then slowed to under half of that. The survivor found its disk slow (150 and 240 ms).
So the guess is that the line starts too late for a pace that falls afterwards.

**The other causes.** The guess was half right: the node itself made the pace fall. [Parking in time](../parking-in-time.md#a-pace-that-falls) has them, with their fixes and figures.

**What is left.** The story then held in 19 runs of 21 at a load of 60 to 130, four of them with a busy loop on its core. Four more could not found their cluster.
The two that failed, at a load of 100, were not traced. The five nodes need 10 to 15 s of the core's 30, and no schedule helps if others take more.
At a load of about 200 it held in 2 of 3, so the check stays among the open ones.
A later try to trace a failure met none in four runs, at a load of 80 to 140. In the traced one the last shard had parked 18 s into the notice.

**Test.** `TestLeadersSleepBeforeAndAfterTheyPark`, `TestSlowDisksParkMoreShardsAtOnce`, `TestReportsDoNotJamTheLastVoter`, and the check.
