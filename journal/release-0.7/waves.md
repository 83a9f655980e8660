# Waves

What clients see when spot machines are reclaimed, and how soon the copies come back.

## Method

```sh
bench/fleet/one-box bench/fleet/wave.yaml --report wave.json    # about eight minutes, on 32 cores with 128 GB
```

The fleet has 24 spot nodes in nine pools over three zones, with 1.8 GB each, 2,400 shards, three gateways and 7,200 checked operations a second.
Each spot node gets a core of its own and a disk in memory, so the figures leave out real disks and a real network. For those, see [benchmarks](benchmarks.md#on-separate-machines).
Calm is the minute before the event, and a wave lasts until every standby is back.

| File in `bench/fleet` | Event |
|---|---|
| `calm` | None |
| `wave` | A pool with a quarter of the nodes gets 30 s of notice, and is replaced a minute after it has gone |
| `wave-silent`, `wave-no-standbys` | The same without notice, and without standbys |
| `rebuild` | The same with a third of the data and short waits, to time [the rebuild](snapshots.md#a-rebuild) on one real disk |
| `wave-large` | The same with four times the data on each of eight nodes |
| `second-pool` | A second pool goes during the rebuild |
| `three-pools` | Half of the fleet goes at once |
| `drought` | The pool goes, disks are 60% full, and no replacement comes |

## Results

**Measured on the third release,** on virtual machines of 32 cores (AMD EPYC) that ran nothing else. Times are in ms unless marked, and each p99 is that of the worst ten seconds.

| `wave` | Reads' p99, calm | In the wave | Writes' p99, calm | In the wave | Longest stall | Five voters, s | Standbys, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| First run | 3.1 | 3.9 | 3.9 | 4.8 | 72 | 4.5 | 231 |
| Second | 3.3 | 3.2 | 4.2 | 4.7 | 59 | 4 | 231 |
| Third | 2.9 | 3.2 | 3.2 | 4.4 | 66 | 4 | 231 |

No run had a client error, a wrong answer or a lost write. Each moved 1.01 times the bytes lost, and none of them between zones.
The worst seconds are those of the promotions: in the first run, writes' p99 was 7 to 9 ms for three of them.

The file's limits are targets, and these runs miss three. All stalled for over 50 ms, all sent about 1,535 bytes an operation between zones against 1,500,
and the third's writes were 1.36 times calm against 1.3. The other events of the first table have no figures yet.

Calm, as the range of three runs that took turns with the first release's. The single gateway's runs had 200 MB on each node.

| Gateways | Build | Reads, p50 | p99 | Writes, p50 | p99 | Bytes between zones, an operation |
|---|---|--:|--:|--:|--:|--:|
| 3 | `19472a2` | 0.64 to 0.69 | 2.7 to 3.1 | 0.98 to 1.06 | 3.2 to 3.8 | 1,540 |
| 3 | `278a605` | 0.73 to 0.82 | 5.0 to 6.5 | 0.78 to 0.89 | 3.3 to 5.2 | 2,970 |
| 1 | `19472a2` | 0.82 to 0.96 | 2.4 to 3.2 | 1.17 to 1.39 | 3.0 to 3.9 | 1,400 |
| 1 | `278a605` | 0.78 to 0.92 | 3.2 to 4.2 | 0.85 to 1.00 | 2.5 to 3.0 | 2,780 |

The promised p99 needs spare processors: on [busy two-core machines](benchmarks.md#results) writes exceed it.

## On a smaller machine

```sh
spotkv sim run scenarios/wave.yaml --dir /var/tmp/wave --report wave.json    # two to six minutes and 20 GB
```

These scenarios have 40 spot nodes on 50 Mbit/s links, 4,000 shards and 5,000 checked operations a second. Notices are 30 s.
All nodes, the gateway and the load share one machine's processors and disk, and every sync is real.
They were last timed [on the first release](../../journal/first-release-figures.md). `one-machine` and `thin-zones` measure copying, so they keep no standbys.

| Scenario | Event |
|---|---|
| `wave` | A pool with a quarter of the nodes is reclaimed at once |
| `wave-strict` | The same, with 5,000 probes a second to find stalls of cold shards. The next three have those too |
| `wave-silent-strict` | That pool and one more machine go without notice |
| `one-machine` | One machine is reclaimed, whose own link would need 40 s to empty it |
| `slow-wave` | The pool goes over 150 s, and then a second pool |
| `three-pools` | Three pools go at once: 18 of the 40 nodes |
| `thin-zones` | The pool and then a machine go, with 60 Mbit/s between zones |
| `drought` | The pool goes, disks are 60% full, and no replacement comes |
