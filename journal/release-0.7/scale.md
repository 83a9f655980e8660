# Scale

spotkv is designed for 2,000 spot nodes and 200,000 shards, in cells of about 128 nodes, at 600,000 operations a second. That fleet stores 8 TB of your data, which is 40 TB
**counting every voter** and 48 with standbys. One cell has been run at its full rate. The whole fleet has been run only on earlier releases, and with a hundredth of the bytes.

## A full cell

125 spot nodes, 12,500 shards and 256 gateways on 16 boxes of 8 cores, across boxes. The files are `scenarios/cell-*.yaml`, with only 10 to 15 s of calm before the event, and overloads of 15 s.
Each row is the range of one run on each of three sets of boxes, which took turns with `19472a2`. At 37,500 operations a second the boxes are about 70% busy.

The boxes were AMD EPYC virtual machines that tunnel their network on their own cores. **Their hosts were busy:** in the two worst runs with notice, a host took a third or more of a box's processor time.
Each p99 is that of writes in the worst ten seconds. No run that was checked to its end had a wrong answer or a lost write.

| Scenario | Runs | Served a second | p99, ms | Longest stall, s | Errors | Refused |
|---|--:|--:|--:|--:|--:|--:|
| `cell-silent`: a pool goes without notice | 2 | 37,500 | 176–295 | 0.8–1.9 | 0–3 | 0 |
| The same on `19472a2` | 2 | 4,000–5,100 | 12,600 | 46 | 1 million | |
| `cell-short`: with 30 s of notice | 3 | 35,900–37,500 | 203–1,163 | 1.3–6.3 | 0–396 | 0–95,000 |
| The same on `19472a2` | 3 | 3,800–6,600 | 12,700–12,800 | 69 | 1.7–1.9 million | |
| `cell-silent-twice`: a second pool 3 s later | 1 | 37,400 | 729 | 2.5 | 0 | 7,300 |
| `cell-silent-paused`: a box freezes for 2 s | 3 | 36,700–37,300 | 1,524–1,901 | 3.6–4.1 | 55–494 | 12,000–39,000 |
| `cell-silent-restart`: every gateway restarts | 3 | 36,400–37,500 | 4,030–4,915 | 5.4–8.0 | 10–146 | 13,000–52,000 |
| `cell-75k` with `--rate 50000` | 3 | 49,000–50,100 | 504–877 | 1.4–2.5 | 0 | 1,600–26,000 |
| `cell-75k` | 3 | 61,700–71,500 | 1,016–1,343 | 2.5–10.4 | 1–898 | 68,000–222,000 |
| `cell-150k` | 3 | 72,400–89,500 | 1,327–1,966 | 2.8–7.5 | 2–1,078 | 1.0–1.3 million |

"Served" is the median second. `19472a2` collapses on these boxes from its first seconds. Where there are fewer than three runs, a slow box had not read its keys back when the others stopped.

The files' limits are targets, and nearly every run misses some. Only one silent loss had no error and no stall over 1 s. Five voters were back in 8 to 9 s, but for good only after 17 to 19.
In every run, gateways took a live node for dead some thousands of times. An operation at 37,500 a second costs about 10 packets, 1.2 ms of CPU and 1,700 to 1,900 bytes between zones.

## The full fleet

The scenarios run across boxes, under checked traffic. In each, a pool with a quarter of the spot nodes is reclaimed at once.

| Scenario | Fleet, as measured | Operations a second | Runs on |
|---|---|--:|---|
| `larkfield` | 2,000 spot nodes of 200 MB on 10 Mbit/s links, 60 on-demand nodes and 256 gateways. The notice is 120 s | 96,000 | 256 boxes of 3 cores |
| `true-size` | 24 spot nodes of 5 GB on 1 Gbit/s links | 7,200 | A box of 4 cores for each node |
| `cell-256` | 256 nodes in two cells. The notice is 6 s | 5,000 | 28 cores of one machine |

`larkfield.yaml` itself asks for more than was measured: 600 MB and 30 Mbit/s a node, and the full rate, on boxes of up to 8 cores.

`bench/gateways` measures what 1,000 gateways (`GATEWAYS`) cost a planner and another node, in CPU and memory. The planner's own work is
measured [in a model](placement.md#figures).

**Measured on the first release,** in one run each, on shared AMD EPYC virtual machines whose speeds differ by up to a factor of two. Their network is tunnelled
in software, with round trips of 1 to 2 ms. Each p99 is that of the worst ten seconds. No run had a client error, a wrong answer or a lost write.

| Scenario | Reads' p99, calm, ms | In the wave | Writes' p99, calm, ms | In the wave | Longest stall, ms | Five copies again, s |
|---|--:|--:|--:|--:|--:|--:|
| `larkfield` | 10.5 | 51.7 | 9.7 | 52.2 | 2,071 | 86 |
| `true-size` | 6.1 | 42 | 5.5 | 42.5 | 1,000 | 25 |
| `cell-256` | 5.3 | 942 | 7.6 | 934 | 1,300 | 38.5 |

The full fleet was just outside the promised 50 ms and 2 s, and `cell-256` far outside the 50 ms. Both were short of processors, with eight nodes on three cores and nine on one.
Give nodes spare ones: [repairs](snapshots.md#the-scheduler) keep their pace however busy the processors are.

## Not tried

- The full fleet on this release, or with over 256 gateways. `19472a2` carried 300,000 operations a second through a wave with a p99 of 166 ms, and collapsed at 600,000. Each gateway connects to every node, and holds a route for every shard.
- Nodes of 20 GB. The time to repair should grow with the bytes, from that of `true-size`.
