# CI in ten minutes

**The problem.** CI took 39 minutes on 32 cores. Its stages ran in series, several packages ran twice, and up to ten minutes went to checks that were expected to fail.

**What each change gave.** The first row is from reading the old script. The others were measured, some beside other work.

| Change | Gain |
|---|---|
| The open bugs leave the path of a landing | Up to 590 s |
| `scenarios` runs once | About 240 s |
| Upgrades start only from the last release, and run side by side | 527 s to 91 |
| [Planted bugs share one build](planting-in-one-build.md) | Over 200 plants take 128 s, where 146 needed a build each |
| All tests on real clusters run side by side | Their 1,130 s in all take 260 |

The whole run took 579 s on an idle machine, and 677 s beside other work, both with Go's cache partly warm. It has three phases: what only computes, real clusters, and the busy cell alone.

**What failed.**

- The first form ran seeds and plants at idle priority beside the real clusters. On a machine that was already full the load passed 400, and the clusters failed with stalls of seconds.
  Whether the idle priority made that worse was not traced. Once plants shared a build, that work took three minutes, so it now simply goes first.
- The race detector crashed in the gateway's tests, with `ThreadSanitizer: CHECK failed`. Go 1.26 gives all timers of a `synctest` bubble one context of the detector (`runtime/time.go`), and two threads can use it at once.
  Six of the tests, repeated 40 times, crashed in 6 runs of 6, and in none with one thread. So those tests have one thread under the detector.
- [`cell-storm`](bugs/cell-storm-fails-now-and-then.md) still fails when it is short of processors.

Running the audit beside the other clusters showed [keys that expired milliseconds early](running-time.md).

**Chance failures since.** One refused submission left no output, so its cause is unknown. Each failing stage now ends with the names of what failed. These causes were found and removed:

- With Debian's `ruby` installed, the unpacked Ruby loaded the machine's `operating_system.rb`, and so lost its own bundled gems. An empty one now hides it.
- [An import's last write lost its reply](bugs/finished-job-says-incomplete.md), [a stale seed answered late](bugs/late-stale-seed-believed.md), and [Celery's result could overtake its `SUBSCRIBE`](bugs/changes-of-subscriptions-queue.md).

The stages on real clusters still need the machine to themselves. At a load of 300 on 32 cores, most failed with timeouts.

## Quick fault checks of each subject

CI ran 22 of about 620 fault checks. 268 that need no library, firewall or long wait were timed on a busy machine, and about 130 took under 14 s.
Of those, 36 were added whose verdicts compare values, and no durations. Together they take about 170 s, or about 22 s at eight at a time. All 58 held at a load of 64 on 32 cores.
No check of `network` is short, or free of the clock. The job libraries are installed only by the `clients` stage, which runs `workers_go_on`.

## The audit has the machine to itself

The audit's eight clusters ran beside six of the small scenarios, which kept the machine 70 to 90% busy even on a quiet host. In one run the host took 45 to 63% of the processors for four minutes.
`TestPollsByUDP` then failed: shards had no leader for over 2.5 s, and requests failed where it allows none to. No answer was wrong. That is the [known weakness on starved hosts](takeovers-when-starved.md), and it is not mended.

No test was changed. The audit now runs after the small scenarios, and not beside them, which takes about three minutes more. [The search for other chance failures](chance-failures.md) has its own entry.
