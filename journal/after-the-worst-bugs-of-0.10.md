# What the fixes of 0.10's worst bugs cost, and what was run on them

Models made all of these runs, on `2bfcd47f` unless a row says otherwise.

## The main job

`go run ./bench/mainjob --rows quiet-notice --seeds 1 .` ran in each checkout, three times in turn, on a quiet machine of 32 cores. No request failed or was refused.

| | 0.10 | With the fixes |
|---|--:|--:|
| Writes' worst p99, ms | 8.6, 7.8, 7.6 | 7.6, 7.6, 7.4 |
| Reads' worst p99, ms | 7.4, 6.6, 6.5 | 6.3, 6.5, 6.1 |
| CPU for an operation, µs | 938, 947, 925 | 917, 932, 898 |

So no cost shows there. These were not timed, and may be slower: pops, which now carry a token; the feed with hot keys, which has a record for each write; the shipper and the follower; and a wave without standbys, whose fetches can now be resumed.

## `cell-storm` still fails on a busy host

Four copies ran at once, on eight cores each, three times for each build in turn. The host withheld 1 to 22% of their time, and most in a round of 0.10.
Release 0.10 failed 6 of 12 runs, and `324a94b0` 4 of 12, each of those by 1 to 27 client errors. So nothing has changed in [that bug](bugs/cell-storm-fails-now-and-then.md), and it can still fail CI.
`TestPollsByUDP` also failed once, beside a load of about 100, when its gateways refused requests as overloaded.

## The simulation

From seed 770001 on, 1,600 plain seeds passed, and 400 each with `-feed`, `-deep` and `-upgrade`.

## The older fault checks

Beside CI's own, 387 of the checks that 0.10 had were played once, the last 187 on `8c3fe583`. 385 held, and one needs PHP.
`upgrade_by_replacement_stops_writes` failed, with a call of 4.5 s. In all it failed 3 of 12 runs, and 3 of 11 on release 0.10, with several runs side by side. So it is not new. Its cause was not traced, and it is now an open bug.

## What the fixes bred

A new tester read each group of fixes and tried it on real processes, in two rounds. Each round found bugs that 0.10 did not have, several of them losses. Nearly all were where a new rule met an ordinary event that its author had not pictured:
a reboot that looks like a step of the clocks, a wave between two calls of the autoscaler, a gateway's pause under a write that outlives its client. The pages in `bugs/` have each.
The fixes of the second round's finds have had no tester.
