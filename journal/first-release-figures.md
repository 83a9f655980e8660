# The first release's measurements

The manual keeps one table for each method. This is the record behind those tables: every run, with its commit and seed, the baseline beside it, and
the targets that we had set ourselves. All the commits are from before the release, `278a605`, by up to 50 commits. Its last fixes were never measured.

## On one machine

Figures are for commit `2081cd1` unless marked. The baseline is `c609a51`, from before any tuning. The two ran in turn on fresh
virtual machines that ran nothing else: AMD EPYC, 32 cores, 125 GiB of memory, one disk, Linux 6.18, Go 1.26. All nodes share
those cores and that disk, and every sync is real. The hosts had other tenants, but were quiet in every run but the one marked busy.

### A wave

```
spotkv sim run scenarios/wave.yaml --dir /var/tmp/wave    # two minutes and 20 GB
```

Forty spot nodes with links of 50 Mbit/s serve 5,000 operations a second. The pool with ten of them is reclaimed at once, with
30 s of notice. It holds 2 GB, which the links at full rate could replace in 10.5 to 10.7 s: that is the bound. Each run has a fresh seed.

Latencies are in ms, as reads / writes, for the worst ten seconds. Calm is the worst ten seconds before the notice.

| Run | Seed | Calm p99 | p99 | p99.9 | Longest stall, ms | Five copies again | Over the bound |
|---|---|--:|--:|--:|--:|--:|--:|
| 1 | 727464689 | 3.1 / 4.2 | 6.7 / 11.5 | 10 / 17 | 46 | 15 s | 1.41 |
| 2 | 33219055 | 3.7 / 5.9 | 5.8 / 13.4 | 12 / 20 | 32 | 14.5 s | 1.38 |
| 3, busy host | 518382488 | 3.1 / 5.1 | 34.8 / 47.6 | 60 / 74 | 89 | 36.5 s | 3.45 |
| Baseline 1 | 577636313 | 3.9 / 6.3 | 16.9 / 21.8 | 38 / 45 | 84 | 17.5 s | 1.65 |
| Baseline 2 | 675234301 | 4.1 / 6.3 | 19.7 / 23.8 | 54 / 58 | 130 | 18 s | 1.70 |
| Baseline 3 | 183620778 | 3.6 / 5.7 | 19.2 / 34.8 | 50 / 54 | 92 | 17 s | 1.62 |

| Target | Outcome |
|---|---|
| No client error, wrong answer or lost write, and p99 under 50 ms | Met in all three, narrowly in run 3 |
| No stall over 100 ms | Met in all three. The baseline missed it in one |
| Five copies within 1.5 times the bound | Met in two, **missed** in run 3. The baseline missed it in all |
| p99.9 at most 50 ms | Met in two, **missed** in run 3 |
| p99 at most 10 ms | **Missed** for writes in all three, and for reads in run 3 |
| p99 at most twice the calm | **Missed** in all three: 2.1 / 2.8, 1.6 / 2.3 and 11.3 / 9.3 times |

The median run's p99 is 0.35 of the baseline's for reads and 0.56 for writes, but clients still notice this wave.

In run 3 the machine's processors waited 198 s in all for the host's, against 4 to 13 s in the other five. That run was worse than any of
the baseline's in p99, and five copies were back only after the notice had ended. The baseline met no busy host, so these runs do not
show which commit copes better with one. Waves has the other scenarios.

### Against etcd

Three runs of `bench/compare --quick`. Each cell is spotkv / etcd, and then their ratio. Peaks are operations a second.

| Measure | Run 1 | Run 2 | Run 3 | Target | Outcome |
|---|--:|--:|--:|---|---|
| Peak at 70% reads, pipelined | 250,000 / 62,500: 4.00 | 295,000 / 64,500: 4.58 | 289,000 / 63,200: 4.57 | At least 4 | Met, with no margin in run 1 |
| The same, one request a connection | 184,000 / 62,500: 2.94 | 216,000 / 64,500: 3.35 | 200,000 / 63,200: 3.16 | At least 2.5 | Met |
| Peak at 100% writes, pipelined | 143,000 / 21,600: 6.62 | 150,000 / 22,300: 6.70 | 149,000 / 25,600: 5.83 | At least 3 | Met |
| p99 at 5,000 a second, ms | 2.40 / 7.30: 0.33 | 2.14 / 6.91: 0.31 | 2.56 / 6.34: 0.40 | At most 0.67 | Met |
| CPU an operation at 5,000 a second, µs | 606 / 1,501: 0.40 | 571 / 1,483: 0.38 | 610 / 1,426: 0.43 | At most 0.33 | **Missed** in all |
| The same, for the whole machine | 712 / 1,701: 0.42 | 677 / 1,688: 0.40 | 708 / 1,601: 0.44 | | |
| `INCR` a second on one key | 44,800 | 46,900 | 43,000 | At least 20,000 | Met |
| p99 of other keys meanwhile, ms | 4.42 | 4.16 | 6.21 | Under 10 | Met |

`--quick` samples for 1 s and confirms for 3 s, so its peaks vary widely and leave out the cost of long compactions.
**etcd has done better in full-length runs**, both at earlier commits:

- On a faster box it reached 125,000 at 70% reads and 47,000 to 67,000 at 100% writes. There spotkv reached about 500,000 pipelined,
  331,000 not pipelined and 217,000 at 100% writes (one run each): about 4, 2.6 and 3.2 to 4.6 times etcd.
- On another box of this kind it reached 89,000 and 43,000 (one run). Against those, the peaks above are 2.8 to 3.3 times (pipelined)
  and 2.1 to 2.4 times (not pipelined), which would miss both targets, and 3.3 to 3.5 times (writes).

The baseline, under the same script with `--only spotkv --spotkv BINARY`:

| Measure | Run 1 | Run 2 | Run 3 | Median now, over the baseline's |
|---|--:|--:|--:|--:|
| Peak at 70% reads, pipelined | 83,200 | 81,700 | 90,000 | 3.47 |
| The same, one request a connection | 93,000 | 104,000 | 105,000 | 1.92 |
| Peak at 100% writes, pipelined | 36,600 | 35,400 | 31,800 | 4.21 |
| p99 at 5,000 a second, ms | 4.80 | 4.61 | 5.89 | 0.50 |
| CPU an operation at 5,000 a second, µs | 1,219 | 1,218 | 1,163 | 0.50 |
| The same, for the whole machine | 1,390 | 1,401 | 1,329 | 0.51 |
| `INCR` a second on one key | 42,300 | 46,400 | 48,500 | 0.97 |
| p99 of other keys meanwhile, ms | 6.27 | 4.80 | 4.86 | 0.91 |

**The whole machine's figure** adds the kernel's work outside those processes, such as finishing asynchronous writes. The script does
not print it. It is the elapsed time less `idle` and `iowait` in `/proc/stat`, on all 24 cores but the load's, over about 5 s of the same run.

### A wave at half of the peak

```
bench/loaded-wave    # two minutes; RATE replaces the search for the peak
```

It finds the peak of 8 nodes with unlimited links. At half that rate, it reclaims a pool of two with 30 s of notice.
Latencies are as in a wave, but calm is a run of 15 s beforehand.

| Run | Peak, a second | Rate | Calm p99 | p99 | Longest wait, ms |
|---|--:|--:|--:|--:|--:|
| 1 | 266,000 | 133,000 | 25.3 / 25.6 | 38.4 / 37.9 | 73 |
| 2 | 254,000 | 127,000 | 31.2 / 31.2 | 39.4 / 39.4 | 65 |
| 3 | 278,000 | 139,000 | 24.6 / 24.6 | 32.8 / 33.3 | 60 |

The target of a p99 under 20 ms is **missed** in all three, even when calm. That of no wait over 250 ms is met.
No request failed, p99 stayed under 50 ms, and every shard ended healthy.

### Long writes

```
bench/long-writes    # DURATION (10m), MEMORY_MB (512), RATE (flat out)
```

Six nodes take writes of 1 KiB, 1,024 at a time, spread evenly over data that is ten times their caches.
One run of ten minutes, over 1,572,864 keys, took 21,900 writes a second with a p50 of 40 ms and a p99 of 99 ms. None failed.

| Measure | Figure | Target | Outcome |
|---|--:|---|---|
| Longest write | 495 ms | At most 250 ms | **Missed** |
| Each node's peak resident memory | 554 to 567 MiB | Within 1.25 times `MEMORY_MB`, or 640 MiB | Met |
| The gateway's | 199 MiB | | |

### Other commands

```
bench/wide    # two minutes
```

It times each family of commands for 0.5 s from 16 callers, through the gateway and the Go client. With no pipeline, these show latency,
not the peak. Then a million keys expire together. It checks every timed reply, and leaves out `SCAN` and `WATCH`.

One run, without its rows for hashes of 50 and 500 fields:

| Command | Gateway: a second | p99, ms | Go client: a second | p99, ms |
|---|--:|--:|--:|--:|
| GET, 16 B | 14,986 | 2.08 | 25,506 | 1.28 |
| SET, 16 B | 8,678 | 2.98 | 10,437 | 2.50 |
| GET, 1 KiB | 13,960 | 2.02 | 21,826 | 1.60 |
| SET, 1 KiB | 7,937 | 3.71 | 8,965 | 3.17 |
| GET, 64 KiB | 6,826 | 6.46 | 9,149 | 4.74 |
| SET, 64 KiB | 2,326 | 16.38 | 2,884 | 18.18 |
| GET, 1 MiB | 304 | 124.93 | 777 | 66.56 |
| SET, 1 MiB | 62 | 547.53 | 80 | 523.49 |
| HGET, one of 5 fields | 14,327 | 2.50 | 20,909 | 1.76 |
| HINCRBY, one of 5 fields | 9,005 | 2.91 | 9,724 | 2.66 |
| HSET, one of 5 fields | 8,843 | 3.10 | 9,828 | 2.66 |
| HGETALL of 5 fields | 15,266 | 1.95 | 22,341 | 1.57 |
| HSET, all of 5 fields | 9,377 | 2.91 | 10,110 | 2.59 |
| HGET, one of 5,000 fields | 13,768 | 2.62 | 21,775 | 1.68 |
| HINCRBY, one of 5,000 fields | 8,269 | 3.87 | 9,623 | 3.94 |
| HSET, one of 5,000 fields | 7,902 | 4.74 | 8,999 | 3.14 |
| HGETALL of 5,000 fields | 1,123 | 30.72 | 976 | 68.61 |
| HSET, all of 5,000 fields | 158 | 246.19 | 195 | 151.28 |
| INCR | 8,596 | 3.01 | 10,037 | 2.46 |
| SET IFEQ | 9,713 | 2.72 | 9,669 | 2.91 |
| SET EX | 8,499 | 4.29 | 10,059 | 2.66 |
| EXPIRE | 8,607 | 3.14 | 9,834 | 2.75 |
| PEXPIRETIME | 14,170 | 2.30 | 22,297 | 1.54 |
| EXISTS | 14,213 | 2.11 | 24,075 | 1.36 |
| MGET, 10 keys | 14,698 | 1.97 | 20,108 | 1.70 |
| MSET, 10 keys | 7,614 | 3.36 | 9,304 | 2.72 |
| MULTI: SET, INCR, DEL | 8,353 | 2.91 | 9,529 | 2.78 |
| MULTI: RENAME and back | 8,376 | 2.91 | 9,679 | 3.90 |
| EVAL: GET, then SET | 8,363 | 2.91 | 10,428 | 2.46 |

Changing one field must not cost the whole hash. That is met: a hash of 5,000 takes about nine tenths as many such writes as one of 5.
While the million keys expired, `INCR` went from 10,000 to 8,800 a second and its p99 from 2.5 to 3.5 ms, with a longest wait of 49 ms.
The keys were gone within 15 s.

One run at `4fb11a8`, on another box of this kind, was faster. Through the gateway it gave 24,767 `GET` and 12,646 `SET` a second at 16 B, and
1,831 and 203 at 1 MiB. Whether the box or the code makes the difference has not been measured.

The load generator is not the limit above. On 8 cores of a busy box, against Valkey 9.1 without persistence, it sent 946,000 requests
a second with `--connections 64 --pipeline 32`, and 465,000 with `--connections 512 --pipeline 1` (one run each, at an earlier commit).

## Other waves

Each scenario has 40 spot nodes on 50 Mbit/s links, 4,000 shards and 5,000 operations a second. Notices are 30 s, and
the first comes at second 20. Every run had a fresh seed, on a virtual machine of 32 cores (AMD EPYC). Rows marked (A) are from the
machines of the benchmarks, which ran nothing else. Rows marked (B) are from 30 cores of a faster one, with light work on the other two.
The commit is `2081cd1`. Rows marked earlier are of `d99e178`, when copies yielded more.

| Scenario | Event | Targets |
|---|---|---|
| `wave-strict` | A 25% pool at once | p99 at most 10 ms and twice the calm; p99.9 50 ms; stall 100 ms; five copies in 1.5 times the bound |
| `wave-silent-strict` | That pool and one more machine, without notice | Stall 500 ms |
| `one-machine` | A machine whose own link would need 40 s to empty it | Five copies in 4 s; stall 100 ms |
| `three-pools` | Three pools at once: 18 of the 40 nodes | No majority lost |
| `thin-zones` | The 25% pool and then a machine, with 60 Mbit/s between zones | p99 50 ms; urgent shards in half of the repair's time |
| `slow-wave` | The 25% pool over 150 s, then a second pool | The latency and stall of `wave-strict` |
| `drought` | The 25% pool, with disks 60% full and no replacements | No full disk; no node over 1.15 times its pool's mean bytes or 1.5 times the mean load |

All but `three-pools` allow no client error. `slow-wave` and the first three add 5,000 probes a second, to find stalls of cold shards.

### Results

Latencies are in ms, as reads / writes, for the worst ten seconds. Calm is the worst ten seconds before the first event. The bound is the
least time in which the nodes' links, at full rate, could restore five copies. Targets not named as missed were met.

| Scenario | Seed | Calm p99 | p99 | p99.9 | Longest stall, ms | Five copies / bound, s | Outcome |
|---|--:|--:|--:|--:|--:|--:|---|
| `wave-strict` (A) | 2246048 | 3.8 / 4.7 | 10.4 / 12.3 | 20 / 24 | 43 | 15.5 / 10.5 | **Missed** 10 ms and twice the calm |
| | 488810628 | 4.2 / 5.4 | 15.2 / 22.8 | 26 / 31 | 67 | 20 / 10.5 | **Missed** 10 ms, twice the calm, and the bound (1.90 times) |
| The same, earlier | 406494987 | 4.4 / 6.1 | 9.9 / 11.8 | 16 / 19 | 47 | 17 / 10.5 | **Missed** 10 ms for writes, twice the calm for reads, and the bound (1.62 times) |
| | 889028220 | 4.4 / 6.3 | 11.1 / 15.7 | 18 / 22 | 33 | 19.5 / 10.5 | **Missed** 10 ms, twice the calm, and the bound (1.86 times) |
| | 639702263 | 4.5 / 7.4 | 11.7 / 18.7 | 31 / 41 | 47 | 21.5 / 10.6 | **Missed** 10 ms, twice the calm, and the bound (2.04 times) |
| `wave-silent-strict` (A), earlier | 662391435 | 4.2 / 5.0 | 14.5 / 27.1 | 195 / 190 | 256 | 20.5 / 12.3 | Met |
| | 306982865 | 4.6 / 7.0 | 11.1 / 12.9 | 178 / 193 | 282 | 20.5 / 12.5 | Met |
| | 205727020 | 4.2 / 5.4 | 16.3 / 18.9 | 182 / 184 | 246 | 23.5 / 12.4 | Met |
| `one-machine` (A) | 824102572 | 4.3 / 6.4 | 5.4 / 6.9 | 9 / 11 | 30 | 3 / 1.1 | Met |
| | 578506072 | 5.0 / 6.3 | 10.9 / 17.7 | 18 / 24 | 35 | 3.5 / 1.1 | Met |
| The same, earlier | 168501257 | 4.0 / 5.7 | 5.1 / 7.4 | 8 / 11 | 19 | 6.5 / 1.1 | **Missed** 4 s |
| | 469798011 | 4.6 / 5.8 | 5.7 / 10.6 | 10 / 15 | 31 | 11 / 1.1 | **Missed** 4 s |
| | 822453260 | 4.1 / 5.4 | 5.1 / 10.0 | 8 / 14 | 26 | 7 / 1.1 | **Missed** 4 s |
| `three-pools` (A), earlier | 943636867 | 2.8 / 3.7 | 11.5 / 15.4 | 34 / 34 | 48 | 41 / 30.3 | Met |
| | 940982155 | 3.0 / 4.2 | 10.2 / 36.9 | 17 / 50 | 61 | 42.5 / 29.9 | Met |
| | 209604457 | 3.0 / 4.1 | 8.8 / 22.5 | 21 / 43 | 60 | 49.5 / 30.0 | Met |
| `thin-zones` (B) | 711270618 | 1.7 / 6.7 | 14.5 / 13.3 | 25 / 22 | 33 | 23.5 / 12.6 | Met. Urgent shards took 22% of the time |
| | 511549266 | 1.2 / 2.1 | 14.6 / 12.3 | 22 / 18 | 33 | 24.5 / 12.5 | Met. Urgent: 29% |
| | 966284767 | 1.5 / 2.4 | 15.9 / 13.4 | 26 / 22 | 29 | 25 / 12.6 | Met. Urgent: 28% |
| `slow-wave` (B) | 481589521 | 1.8 / 6.4 | 4.7 / 10.2 | 8 / 17 | 41 | 179 / 176.7 | **Missed** 10 ms for writes, and twice the calm for reads |
| | 78654764 | 1.9 / 6.7 | 4.4 / 9.1 | 10 / 18 | 41 | 179 / 176.7 | **Missed** twice the calm for reads |
| | 316944920 | 1.8 / 6.4 | 3.9 / 8.3 | 8 / 25 | 33 | 179.5 / 176.7 | **Missed** twice the calm for reads |
| `drought` (B) | 76937771 | 1.4 / 2.5 | 3.5 / 11.1 | 8 / 15 | 34 | 15 / 10.7 | Bytes 1.02 times, fullest disk 82%. **Load 2.18 times** |
| | 496262496 | 1.5 / 2.5 | 2.9 / 8.8 | 6 / 13 | 26 | 14.5 / 10.7 | The same. **Load 2.15 times** |
| | 90286564 | 1.5 / 3.0 | 2.1 / 9.7 | 6 / 25 | 40 | 14.5 / 10.7 | The same. **Load 2.17 times** |

On one box `drought` fails its limit on load, because one shard forces it. The hottest of 100,000 Zipf keys gets nearly 8% of the
requests, and the busiest node led 7%, where the mean is 3.3%. In the first two runs the next node was at 1.36 and 1.32 times the mean. On
several boxes each has hot keys of its own, and an earlier commit reached 1.26 times.

**A busy host breaks the promised p99.** The last three scenarios also ran at `d99e178` on a machine with 2 to 3.5 of its cores waiting for
the host's, on average. Its calm p99 was 6 to 291 ms, and seven of nine runs passed 50 ms, with no error and no stall over 653 ms.

Without triage and parking (`test/ablation/build`), `three-pools` lost the majority of 113 and 601 of its 4,000 shards. Those two runs
are from an earlier commit, on several boxes. In the runs above no shard was seen parked.

### Long runs under random faults

| Run | Faults | Result |
|---|---|---|
| `scenarios/chaos.yaml --duration 30m` on 20 nodes, at `38e5f43` | One about every 4 s, gateways included | 3.6 million operations, of which 4% failed, mostly for want of a gateway. No violation or lost write, and every shard healthy at the end |
| `spotkv traffic` for 31 minutes, on eight separate machines, at `280ff21` | Real partitions, pauses and power loss, also of all nodes at once, for 24 of those minutes | 3.7 million operations. No error, violation or lost write, and every shard healthy at the end |

### What limits a wave

- **Shared processors.** All 45 nodes, the gateway and the load run on one machine. On a quiet host they kept 6 to 13 cores busy in the
  calm and 15 to 19 in a wave. With probes the calm p99 of writes is already 5 to 7 ms, of a target of 10.
- **The whole repair, not just its start.** In `wave-strict` the slowest seconds for writes are scattered over the repair, and some fall
  outside it. Some are slow for writes alone, which suggests the shared disk.
- **Copies yield.** Copies leave part of each link to requests, and slow down when writes to the log do, so a busy host
  stretches a repair, even past the notice. In `wave-strict` the busiest inbound link was also over 90% full from 2 s to 15 s after the notice.
- **Noticing a silent death.** Without notice, the longest stall of about 250 ms starts with the loss. The other seconds had a p99 under 14 ms for writes.

## Scale

Figures from several boxes are one run each, on shared AMD EPYC virtual machines whose speeds differ by up to a factor of two.
Their network is tunnelled in software, on the boxes' own cores, with round trips of 1 to 2 ms.

### The full fleet

`scenarios/larkfield.yaml` at `d6f7377`, seed 20270105, across 256 boxes of 3 cores. It has 2,000 spot nodes, 60
on-demand nodes, 256 gateways and 200,000 shards. Data and links are a hundredth of full size: 200 MB and 10 Mbit/s a node. A pool of 500
nodes gets 120 s of notice, at 96,000 operations a second.

| Measure | Result | Floor | Target |
|---|---|---|---|
| Wrong answers, lost writes and client errors, in 13.9 million operations | None | None | |
| Worst 10 s p99, reads / writes | **51.7 / 52.2 ms**, from the notice on. Calm: 10.5 / 9.7 ms | 50 ms | 20 ms |
| p99 of the whole run | 29.2 / 28.9 ms | | |
| Longest stall | **2,071 ms** in the traffic's second second, and 2,056 ms at the notice | 2 s | 250 ms |
| Five copies again | 86 s after the notice. The report says 122 s, because a few shards were degraded for 2 s when the pool went | | |
| Founding, and then loading 400 GB of copies | 4 s and about 45 s | | |

**The boxes' processors are the limit.** The median box was 33% busy when calm and 63% in the wave, and the slowest 66% and 78%, with
up to a sixth more taken by their hosts. An operation costs about 2 ms of CPU here, tunnels included, because nothing is left to batch
at 48 operations a second a node. So 600,000 a second would need about 1,200 cores before the wave, and these boxes have 768. Rates over
96,000 were not tried. Both long stalls were seen by the gateways of the two busiest boxes, and 200 boxes saw one of over 250 ms at
the notice. What stalls the first seconds of traffic, after a minute of quiet, is not known.

During the wave the status was often late or missing, and showed up to 17,000 shards as unavailable while no request failed.

One cell of that fleet on 16 such boxes, with 192 gateways and the same rate for each node, passed: 20.2 / 18.7 ms, a longest stall of
670 ms, and five copies after 67 s.

| Bytes between zones, in the full fleet | |
|---|--:|
| An operation | 3,338 |
| A move, for each byte moved | 0.66 |
| An idle node, a second | 7,793 |

At the stated prices that projects to $117,000 a month: $52,100 for machines, $52,600 for operations
between zones, $11,600 for moves and $800 for idle traffic.

### Throughput from 6 boxes to 24

Each box has 4 cores, a node, a gateway and a `spotkv bench` of its own on 5,000 Zipf keys, at 70% reads. There are 43 shards for each
node. Figures are operations a second for each box, at the best of 512 to 32,768 requests in flight on it, for 5 s, whatever the latency. The 6-box
figure is the mean of four clusters, on the same 24 machines. The commit is `7009fbc`.

| Values | 6 boxes | 24 boxes, one cell | 24 boxes, four cells |
|---|--:|--:|--:|
| 1 KiB | 89,200 | 56,700: **0.64** | 71,100: 0.80 |
| 128 B | 330,000 | 180,000: **0.55** | 244,000: **0.74** |

The target is 0.8. A node with 23 peers sends more and smaller frames than one with five, and these boxes pay for each packet. The
journal has the figures at each depth.

### On one box, and without data

| What | On | Result |
|---|---|---|
| `sim up` with 256 nodes of 256 MiB and 25,600 shards in two cells, at `f070eb1` | 28 cores of one machine | Ready in 9 s. Empty and idle, a node uses 0.83% of a core and 72 MiB on average. The largest held 106 MiB, over the target of 100 MB |
| `scenarios/cell-256.yaml`: as many through a 25% wave, with 6 s of notice | The same | **Missed** 50 ms: the worst 10 s p99 was 942 / 934 ms, against 5.3 / 7.6 when calm. No error or lost write, a longest stall of 1.3 s, and five copies after 38.5 s |
| Planners through a 25% wave, at 2,060 nodes and ten times that | A model | Time and memory for each cell are flat |
| Every planner, or every on-demand machine, killed in a wave | `TestLosingAPlannerCostsNoDeadline` | Every shard has five copies by the deadline |

A move costs 14 to 20 ms of CPU, over all the nodes that take part, and most of it is the sending of small messages. With nine nodes to a
core, 800 moves a second leave too little for the gateway and the load, which share those cores. Give nodes spare processors: copies
yield to their own node's waits, not to a neighbour's.

### Larger nodes

`scenarios/true-size.yaml` has 24 spot nodes of 5 GB, one to a box, on links of 1 Gbit/s. Six are reclaimed at 7,200 operations a
second. At `2081cd1`, on boxes of 4 cores, it passed: no error, a worst 10 s p99 of 42 / 42.5 ms against 6.1 / 5.5 when calm, and a longest stall of 1.0 s.
Every shard was first healthy again 15 s after the notice, and for good after 25 s. The links allow 10.7 s. Stalls of 100 to 500 ms came before
the notice and long after the repair too. A box's disk has 32 GiB, for a survivor's 6.7 GB and its compactions.
