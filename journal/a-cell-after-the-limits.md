# One cell, after the bugs at the limits

## The question

The bugs at the limits were traced on one machine, whose processes were stopped by a script. Do their fixes hold with 256 gateways, real hops, real disks and hosts that withhold time by themselves?
One machine cannot say, since all its processes are slow at the same moment, and it cannot carry a cell's 37,500 operations a second.

A cell on 16 boxes of 8 cores is the smallest that has the full fleet's load on each node and gateway. It plays a wave with notice, a silent loss and twice the rate, in turn with release 0.10.
The fixes hold if the first two have no error, no refusal, no stall over 2 s and five voters for each shard at the end, and if the third slows down or refuses, but does not fail.

## The runs

One run each, on the same 16 boxes within 16 minutes, with one seed. The new build is `b7dcdfa9`. Each ran [the recipe](full-fleet.md#the-recipe), and all took 38 core-hours. No run lost a write or gave a wrong answer, and every shard was healthy at the end of each.

| Scenario | Build | Stolen | Writes: median; p99; worst 10 s, ms | Errors, with `UNKNOWN` | Refused | Longest stall, s | False verdicts | Five copies for good, s |
|---|---|--:|---|--:|--:|--:|--:|--:|
| `cell-short` | 0.10 | 10% | 44; 110; 129 | 0 | 0 | 0.33 | 65 | 14 |
| | New | 6% | 34; 95; 122 | 0 | 0 | 0.41 | 440 | 19 |
| `cell-silent` | 0.10 | 9% | 39; 137; 291 | 0 | 0 | 1.44 | 546 | 32 |
| | New | 12% | 51; 150; 197 | 0 | 0 | 1.01 | 411 | 37 |
| `cell-75k` | 0.10 | 6% | 94; 565; 1,032 | 19, 8 | 4,571 | 2.8 | 2,219 | |
| | New | 5% | 96; 590; 1,442 | **746, 457** | 1,028 | **4.6** | 995 | |

All six runs missed some of their scenario's own limits, which are tighter than the question's: a stall of 250 ms with notice and 1 s without, and five copies within 10 s.

## The answer

**At the brief's rate the fixes hold, but these hosts cannot show that they help,** since 0.10 held too. They withheld half as much as the full fleet's did. The medians follow the stolen time. After the silent loss, shards were without writes for 45 shard-seconds, against 537.

**At twice the rate the new build is worse.** Both serve it all from the sixth second on. But the traffic starts from nothing, and in those first seconds 0.10 refuses within about 160 ms, where the new build waits for about 1.9 s and then fails 40 times as many.
The samples and the longest stall are of shards that "did not answer", which fits what [the admission control](one-admission-control.md#what-is-left) leaves: writes that wait at a hot key's leader, behind locks.

That is one run of each, and it is not traced. Three changes could have a part: pools that come straight back are no longer refused, a burst keeps one processor for longer, and transactions queue differently. Run each by itself.

## What I guessed wrong

- That a cell would show the full fleet's refusals. It takes harsher hosts than these were.
- That fewer refusals would cost nothing in a short overload. On one machine they did not.

## The main job on one machine

`bench/mainjob`'s `quiet-notice`, in turn with 0.10, at `2820a162`. The host stole less with each run, which favours the build that ran second, so these show only that no large cost has come in.

| | 0.10 | New |
|---|---|---|
| Writes' p99, ms | 96, 16.9, 16.4 | 17.2, 12.5, 8.6 |
| CPU, µs an operation | 1,627, 1,214, 1,107 | 1,104, 1,081, 1,048 |
| Seconds that the machine waited for its host | 445, 87, 42 | 106, 40, 2 |

## The older fault checks

Of the checks on transactions, pipelines, late writes, upgrades, waves, pub/sub and clocks, 177 had run at `2820a162` when they were stopped. 169 held.
Four lacked their Node libraries, and with them three held. The other five are on the lists of open bugs and terms. The other subjects were not run.
