# Measuring what users send

## The problem

An independent load found that release 0.9's tail was five times the first version's in the calm. No benchmark of ours showed it.
Ours gave each request a connection to itself, while common libraries put requests that are due together on one connection, where they must apply in order.
And we compared each release only with the one before it.

## The traffic

| Option | Verdict |
|---|---|
| Let requests fall due one by one, and gather those that wait | At 6,000 a second none waits unless the generator is late. The batches would measure the generator |
| Gather each millisecond's requests | It adds half a millisecond to every latency, and the batches' size would depend on the rate and the gateways |
| **One to four requests fall due at one moment** | The same shape at any rate. Nothing waits in the generator |

Every size is equally common, so the mean is 2.5, and 40% of the requests are in a batch of four. The rate of round trips is lowered to keep the operations a second.
A probe goes alone, so that its wait is its own shard's.

A transaction is a `MULTI` of two writes on different tags, drawn by the same Zipf. It takes 5% of the writes. That share is a guess. It is above 1% so that it shows in a p99.
Its writes go into their keys' histories with the transaction's outcome. So a transaction that is refused but applied, or acknowledged but lost, fails the run. A reader that sees half of one does not: the audit and the simulation check that.

With `pipeline: 1` and `transactions: 0` the generator makes the same draws as before, in the same order.
`spotkv traffic` and the upgrade's test keep that traffic, because fault tests with limits are built on them. The command has flags for the new.

## Scenarios that keep the old traffic

CI plays these, and their limits were set with one request a round trip. Each says so in its file. Take the setting out once the scenario passes without it.

| Files | Stage |
|---|---|
| `small/_small.yaml`, and so all of `small/`; `small/chaos.yaml`; the three boxes of `boxes_test.go` | `small_scenarios` |
| `counted/cell-storm.yaml`, `counted/cell-overload.yaml` | `busy_cell` |
| `testdata/ticks.yaml` | `scenarios` |

`wave.yaml` keeps it too. With the new traffic, one run on 32 quiet cores had a worst p99 of 52 ms for reads and 49.7 for writes, against its limit of 50. The calm before had 17.
That run is `wave-pipelined.yaml`, which the other scenarios now extend. None of their limits was changed, and they were not played. `calm.yaml`, with its 10 ms, will fail.

The demo has the new traffic. Four runs on two quiet cores each passed, with no error and stalls of 76 to 239 ms against a limit of 2 s.

## One command for several builds

`bench/mainjob` plays rows, which are files in `scenarios/`, on builds in turn. Each round has one seed for all builds, and begins with another build.

| How to drive the first version | Verdict |
|---|---|
| Its own `sim run` | It has neither this traffic nor this weather |
| `--servers` as it was | Its gateway refuses `--zone`, and today's operator cannot speak its protocol |
| Keep its protocol in the operator | Product code for an old program |
| **The build's own `init` and `status --json`, and the zone in a variable** | Any build works. It costs a process for each status, alike for all builds, and not counted in their CPU |

Another build is thus founded with its own default for growth, which no row comes near. For the first version, lost majorities are counted only from the status.
It replaces `bench/loaded-wave`, which was one wave on one build, unordered. `--rate` gives its load, though not its search for the peak.
`bench/yardstick` stays, since only it shows a few percent of CPU on a busy host. So does `bench/compare`, which is against other stores.

## What the baseline showed

- **I expected 0.9 to have five times the first version's tail in the calm. It has 1.7 times.** The first version's 5.2 ms and 0.9's 9.1 are close to the independent load's 5.8, and to its 9.0 for `--tick never`. Its 30 ms with ticks did not appear.
  Probably nothing ticked here: the packets stayed at 13.3, and fell to about 7 only on a host that had much time stolen. Disks in memory and three gateways may be why. **So `quiet-calm` does not yet show what ticks cost.** `0165adb7@SPOTKV_TICK=always` forces them, and `--disks` takes a real disk. Neither was tried.
- Through a wave with notice 0.9 has 0.45 times the first version's tail, where that load saw 1.2. These rows have 6 MB a node and unlimited links, so they copy little.
- **On uneven hosts [ordered pipelines collapse](bugs/pipelines-collapse-on-uneven-hosts.md).** I had expected about twice the 133 to 356 ms of single requests.
- The fixes since 0.9 left the tail of the calm and of a notice as it was. CPU was 5% higher in each of three pairs in `quiet-calm`. In the other two quiet rows it was higher in five pairs of nine, so that may be noise.
- Through a silent loss, reads were worse than 0.9's in the first three pairs, and I took that for a regression. A second set met a starved host. In a third, on a quiet one, the two were alike. This row varies fivefold, and needs more than three runs.
- With one request a round trip, 0.9 has 54 to 68 ms for reads and 311 to 332 for writes on uneven hosts. The script that this weather comes from saw 49 to 55, and 164 to 332.

## Every run

Each set had a virtual machine of 32 cores to itself, but not its host. *Now* is the commit in the heading. Figures are by seed, and times in ms. No run had a wrong answer, a lost write or a refusal.

| Set | Build | Reads' p99 | Writes' p99 | Stall | Errors | CPU, µs | Stolen, % |
|---|---|--:|--:|--:|--:|--:|--:|
| `quiet-calm`, `a060b351` | First | 5.5, 5.4, 3.8 | 5.2, 5.2, 3.8 | 23, 21, 19 | 0 | 1668, 1728, 1693 | 0.4, 1.7, 0.5 |
| | 0.9 | 8.6, 8.7, 8.6 | 8.6, 9.1, 9.1 | 25, 28, 24 | 0 | 1559, 1596, 1618 | 0.1, 0.1, 0.2 |
| | Now | 8.6, 8.7, 8.6 | 8.8, 9.0, 8.8 | 21, 21, 31 | 0 | 1631, 1693, 1681 | 0.1, 0.3, 0.1 |
| `quiet-notice`, `a82867b9` | First | 20, 20, 23 | 19, 18, 22 | 45, 92, 53 | 0 | 1620, 1514, 1626 | 0.1, 0, 0.1 |
| | 0.9 | 11, 8.6, 8.3 | 11, 8.6, 8.6 | 22, 28, 23 | 0 | 1528, 1367, 1505 | 0.1, 0.1, 0 |
| | Now | 8.7, 8.4, 8.6 | 9.0, 8.8, 8.8 | 29, 24, 24 | 0 | 1581, 1547, 1449 | 0 |
| `quiet-silent`, `fef4cba8` | First | 20, 23, 20 | 17, 24, 15 | 244, 227, 237 | 0 | 1722, 1798, 1719 | 0.4, 0.4, 0.2 |
| | 0.9 | 28, 18, 14 | 34, 61, 15 | 230, 267, 228 | 0 | 1629, 1763, 1670 | 0.3, 0.1, 0 |
| | Now | 30, 82, 52 | 29, 90, 24 | 254, 280, 298 | 0 | 1697, 1804, 1614 | 0.1, 0.6, 0 |
| `uneven-calm`, `4c5a33c7` | First | 176, 164, 143 | 176, 143, 133 | 429, 419, 293 | 0 | 2968, 2920, 2776 | 0.9, 0.2, 0.1 |
| | 0.9 | 5898, 5177, 4850 | 5112, 4162, 3637 | 27459, 25305, 14451 | 6848, 1848, 1289 | 2369, 2499, 2445 | 1.9, 0.3, 0.2 |
| | Now | 5439, 5046, 4063 | 4391, 4456, 3277 | 16885, 15627, 8147 | 3580, 2212, 793 | 2423, 2339, 2321 | 0.5, 0.1, 0 |
| `uneven-notice`, the same | First | 365, 184 | 356, 186 | 897, 502 | 0 | 2863, 2888 | 0.1, 0.1 |
| | 0.9 | 5898, 4522 | 4653, 3670 | 24462, 13161 | 4450, 1735 | 2615, 2436 | 1.3, 0.1 |
| | Now | 5898, 5898 | 4850, 4981 | 32943, 18898 | 10400, 5834 | 2389, 2432 | 0.9, 0.3 |
| `uneven-silent`, the same | First | 598, 221, 178 | 639, 217, 174 | 1413, 497, 416 | 0 | 2969, 2978, 2843 | 0.3, 0.4, 0.2 |
| | 0.9 | 5112, 6619, 5571 | 4260, 5767, 4653 | 30131, 31746, 20164 | 7762, 12762, 4693 | 2500, 2236, 2124 | 1.7, 0.1, 0 |
| | Now | 5439, 4456, 3965 | 4653, 3637, 3277 | 12746, 6185, 9627 | 3399, 933, 889 | 2490, 2369, 2215 | 0.6, 0.1, 0 |
| `uneven-busy`, the same | First | 369, 385, 283 | 377, 414, 299 | 1510, 896, 791 | 0 | 1202, 1201, 1203 | 0.3, 0.4, 0.2 |
| | 0.9 | 6291, 6357, 5964 | 5505, 5439, 5177 | 14135, 15245, 14191 | 58864, 59061, 53092 | 1027, 968, 922 | 1.7, 0.1, 0 |
| | Now | 6357, 6357, 6685 | 5374, 5767, 5767 | 14888, 13906, 13473 | 62592, 64740, 57972 | 973, 931, 935 | 0.7, 0.1, 0 |
| `quiet-silent`, seeds 4 to 6, `efddbb86` | 0.9 | 27, 19, 11 | 22, 43, 16 | 249, 227, 225 | 0 | 1560, 1401, 1387 | 0 |
| | Now | 25, 10, 12 | 22, 15, 28 | 260, 229, 221 | 0 | 1445, 1457, 1370 | 0 |
| `uneven-notice`, seed 3, the same | First | 262 | 270 | 455 | 0 | 3195 | **9.4** |
| | 0.9 | 5374 | 4784 | 28067 | 4257 | 2598 | 1.4 |
| | Now | 3080 | 2851 | 4728 | 227 | 2329 | 0 |
| `uneven-calm --pipeline 1`, the same | First | 129, 127, 172 | 128, 122, 188 | 384, 348, 516 | 0 | 3185, 3201, 3219 | 0.6, 1.1, **13** |
| | 0.9 | 90, 68, 54 | 240, 311, 332 | 788, 644, 689 | 0 | 2094, 1843, 1937 | **13**, 0.6, 1.9 |
| | Now | 69, 88, 62 | 262, 270, 373 | 681, 934, 795 | 0 | 1866, 2182, 1752 | 1.5, **13**, 0.6 |

The manual's figures leave out runs with over 3% stolen, which are in bold.
One set, of `a7cad3b8`, met a starved host. It is in no median. The line of one run was cut off, and its missing figures have a question mark.

| Set | Build | Reads' p99 | Writes' p99 | Stall | Errors | CPU, µs | Stolen, % |
|---|---|--:|--:|--:|--:|--:|--:|
| `quiet-silent`, seeds 4 to 7 | 0.9 | 113, 137, 426, 41 | 111, 135, 414, 43 | 260, 284, 930, 408 | 0 | 1683, 1412, 1452, 1217 | 3.2, 8.3, 6.6, 9.7 |
| | Now | 59, 786, 53, 101 | 74, 844, 60, 97 | 250, 1708, 299, 263 | 0 | 1425, 1059, 1752, 1636 | 0.3, 23, 4.4, 7.3 |
| `uneven-notice`, seed 3 | First | 623 | 614 | 1596 | 0 | 3079 | 18 |
| | 0.9 | 6554 | 5112 | 21322 | 7539 | 2572 | 13 |
| | Now | 6488 | 5439 | 31899 | 16984 | 2488 | 16 |
| `uneven-calm --pipeline 1` | First | 958, 145, 557 | 1065, 168, 520 | 2792, 736, 1477 | 0 | 2953, 3134, 3101 | 27, 6.6, 18 |
| | 0.9 | ?, 426, 63 | ?, 827, 135 | 990, 2505, 623 | 0, 1, 0 | 2130, 2082, 1976 | 20, 31, 6.6 |
| | Now | 76, 193, 664 | 201, 369, 827 | 510, 1926, 2240 | 0 | 1920, 2178, 2086 | 6.5, 23, 27 |
| `uneven-silent --pipeline 1` | 0.9 | 77, 57, 109 | 143, 197, 283 | 692, 1286, 1339 | 0 | 1982, 1963, 2002 | 20, 20, 21 |
