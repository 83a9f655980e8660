# An overloaded cell takes a live machine for dead now and then (open)

**How it showed.** `go run ./cmd/detsim -storm burst -seed 2` had a false verdict after the burst's first second, where none is allowed.

**Cause.** A gateway's suspicion timeout is twice the longest recent round trip, and counts from the request. A leader that works on a write may be pinged late,
and the ping then got half of the timeout: that longest trip, with nothing to spare. As the burst ended, the median trip fell to 7 ms while the way to some nodes stayed slow.
The ping was allowed 64 ms, was judged at 70, and was answered at 73. The rule is the same in `d081d96`, which passes that seed.

**Fix.** A gateway that is refusing calls for overload allows a ping half as much again (`answerWithin` in `router/peer.go`).

**What else was tried.** The same margin at all times. It mended no further seed of `burst`, and `starved-boxes` then failed 4 of seeds 1 to 8, against 2 without it.
That may be chance. Twice the longest trip mended no further seed either.

**Cost.** Under overload a gateway's verdict on a dead node may come up to a quarter of its timeout later, which is 150 ms at most.

**What is left.** The storms pass on seeds 1 and 2, which the tests play, but not on all others.

| Build | Seeds of `burst` that fail, of 1 to 20 |
|---|---|
| `d081d96` | 8, 18 |
| Before the fix | 2, 8, 9, 10, 11, 18 |
| With it | 8, 9, 10, 11, 18 |

Each of those five has one to four false verdicts, and no failed request. So few seeds neither show a regression nor rule one out. There are two more causes:

- A node that hears an alarm counts half of its timeout as spent. If its own trips are short, it gives a suspect that it has not heard for seconds only 70 to 160 ms, and a full queue takes 100 ms each way. All five seeds show this.
- A gateway takes a pool of which most machines are late for reclaimed, and cuts their timeout to about 80 ms. Seeds 8 and 18 show this too.

Without the fix, `starved-boxes` has too many false verdicts on seeds 6 and 7 of the first eight, and on 7 too high a p99. Their cause was not sought.

**Test.** `TestUnderOverloadALatePingGetsLongerThanTheLongestRoundTrip`. `TestOpenBugAnOverloadedCellTakesALiveMachineForDead` shows what is left. On the way to 0.9, six of the first 24 seeds had it, and no other failure.

## Starved machines show it too

Release 0.9's tests played `starved-pools` and `starved-boxes` only on seeds 1 and 2, which pass. [Other seeds](../changed-tests/reading-since-0.9.md) take starved machines for dead too often, in 0.9 as today.
One seed of `starved-pools` also stalls a request for 1.27 s, against a limit of 1 s. No request fails. The cause was not sought.

Since [takeover](../takeover.md), a gateway's verdict waits 600 ms, and it no longer cuts that short for a pool. `starved-boxes` then kept every limit on seeds 1 to 8. The nodes' cause is left.

At release 0.10 all three expected failures passed in silence. Seeds 1 to 24 of both starved storms now keep every limit, though with up to 341 false verdicts, so `TestStarvedMachinesAreSeldomTakenForDead` demands that of the seeds it plays.
`burst` showed the bug on 2 of those 24 seeds. Its test keeps its demands on the first eight, and then plays on until the bug shows.
