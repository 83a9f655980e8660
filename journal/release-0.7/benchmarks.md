# Benchmarks

How spotkv's speed is measured. [Waves](waves.md) has the main job on one machine, [scale](scale.md) the large fleets,
and checking the definition of each figure.

## On separate machines

`bench/fleet` gives each node a machine of its own, so that no two share processors or a disk. It takes 32 Linux machines that reach each other on port 7000.

| `INDEX` | Runs |
|---|---|
| 0 to 4 | On-demand nodes. The first three are the seeds |
| 5 to 28 | Spot nodes, in nine pools over three zones. The pool `m6gd.a` is 5 to 10, a quarter of them |
| 29 to 31 | A gateway for each zone, and beside it open-loop, checked traffic |

There are 2,400 shards (`SHARDS`), or 500 replicas for each spot node, and the nodes are told of links of 1 Gbit/s. Zones are only labels: the script
adds no delay and limits no link. Give each machine the binary, the cluster's secret and its own `INDEX`, and run the steps in order:

```sh
export SPOTKV=BINARY SECRET=FILE DIR=DIR LOGS=DIR HOSTS=a,b,... INDEX=N
bench/fleet/box start                            # everywhere; further flags go to the node
bench/fleet/box serve                            # everywhere: founds the cluster, and starts the gateways
bench/fleet/box traffic NAME RATE DURATION MB &  # everywhere: loads MB, sends RATE a second in all, and writes LOGS/NAME.json
bench/fleet/box reclaim 30                       # on 5 to 10 only, after a spell of calm
```

`reclaim` sends SIGTERM, which is a notice of 30 s. After the seconds given it kills the node and deletes its data. The step `status` shows when every shard
has five copies again, `cpu` prints the seconds that a process has used, and `signal` sends it any signal.

Then gather the three reports, and name the spans of time to compare, each by its start in Unix seconds:

```sh
go run ./bench/fleet -span calm=1800000000+90s -span wave=1800000090+90s a.json b.json c.json
```

That adds up the three histograms of each second, so the machines' clocks must agree. For each span it prints the rate, the p50 and the worst 10 s p99 of reads and of writes,
the longest stall and the errors. It also says whether each report passed its checks.

### Results

The nodes had virtual machines of two cores with real disks and 200 MB each, and the load was 7,200 operations a second. These machines tunnel their network on their own cores, and
**their hosts were busy with other tenants.** The runs are `bench/fleet/wave.yaml` and `wave-silent.yaml`, played across boxes with `cpus: 2`. They have 20 s of calm, and end before any replacement comes.
Each cell is the range of three runs, in turn with `19472a2`, and each p99 is that of the worst ten seconds, in ms. No request failed, and no write was lost.

| A quarter of the spot nodes go | Build | Reads, calm | Whole run | Writes, calm | Whole run | Longest stall, ms | CPU an operation, µs | Packets |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| With 30 s of notice | Today's | 34–51 | 39–73 | 51–61 | 63–100 | 258–646 | 1,340–1,400 | 8.5–8.6 |
| | `19472a2` | 68–115 | 90–141 | 86–217 | 164–352 | 555–898 | 1,500–1,610 | 10.1–10.9 |
| With none | Today's | 33–36 | 42–44 | 44–56 | 73–114 | 408–569 | 1,320–1,360 | 8.3–8.5 |
| | `19472a2` | 65–92 | 115–133 | 114–143 | 274–373 | 828–1,035 | 1,510–1,580 | 10.2–10.5 |

So on such machines writes exceed the promised 50 ms, even in the calm. Five voters were back in 7.5 to 8 s. In two runs with notice, some shards later fell short again for a while.

## Against other stores

**Measured on the first release.** These are three runs of `bench/compare --quick` on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Dragonboat and the wave were not measured. Pipelines were [unordered](#order-and-transactions).

| Measure | spotkv, median | spotkv, worst | etcd, median | etcd, best |
|---|--:|--:|--:|--:|
| Peak at 70% reads, pipelined, a second | 289,000 | 250,000 | 63,200 | 64,500 |
| The same, with one request a connection for spotkv | 200,000 | 184,000 | 63,200 | 64,500 |
| Peak at 100% writes, pipelined, a second | 149,000 | 143,000 | 22,300 | 25,600 |
| p99 at 5,000 a second, ms | 2.40 | 2.56 | 6.91 | 6.34 |
| CPU an operation at 5,000 a second, µs | 606 | 610 | 1,483 | 1,426 |
| `INCR` of one key, a second | 44,800 | 43,000 | | |
| p99 of other keys meanwhile, ms | 4.42 | 6.21 | | |

`--quick` samples for 1 s and confirms for 3 s, so it leaves out the cost of long compactions. **etcd does better in full-length runs:** in one, on another
machine of this kind, it reached 89,000 at 70% reads and 43,000 at 100% writes. The pipelined peaks above are about three times those.

**Today's peaks are lower than the table's,** by 14 to 31% in the median. [Three runs](../../journal/node-path.md#the-peaks-old-against-new) of `bench/compare --only spotkv --quick --unordered`
gave these, on another machine of this kind. Neither etcd nor the first release ran beside them, so part of the gap may be the machine's.

| Measure | Median | Range |
|---|--:|--:|
| Peak at 70% reads, pipelined, a second | 199,000 | 189,000 to 204,000 |
| The same, with one request a connection | 172,000 | 168,000 to 185,000 |
| Peak at 100% writes, pipelined, a second | 108,000 | 105,000 to 127,000 |
| p99 at 5,000 a second, ms | 3.0 | 2.9 to 3.2 |

### Method

```
bench/compare --rounds 3                    # the stores in turn, three times, and the medians
bench/compare --quick                       # shorter samples, and a notice of 15 s
bench/compare --only spotkv --spotkv BINARY # one commit, to hold against another
bench/compare --unordered                   # spotkv's pipelines in order only within a key
bench/compare --measures mixed,writes,wave  # of light, mixed, unpipelined, hot, writes and wave
SERVER_CORES=0-7 LOAD_CORES=8-11 bench/compare --json figures.json
```

The script needs Linux and, by default, 24 cores. It builds spotkv, etcd and a store made of Dragonboat, and runs them in turn on the same work,
with the same load code and checks. Its table has spotkv over the better peer for each measure. All server processes share 16 cores, and the load
has 8 others. Every store keeps five copies, syncs before it acknowledges, and reads linearizably. etcd keeps every write in `--dir`, five times, and Dragonboat sets aside 15 GB there.

| | spotkv | etcd 3.7.5, from its Go module | Dragonboat v4 at `1687904` (`bench/peers/boat`) |
|---|---|---|---|
| Servers | `sim up --nodes 6 --pools 6 --shards 256`, gateway included | 5 members, `GOGC=400 GOMAXPROCS=6`, no compaction | 6 hosts and 256 shards, with the same two settings. Each host has one Pebble for its rows, and a Redis front |
| Clients | 32 pipelined connections, or one request on each of many | Many callers over 4 gRPC connections to each member; all members or only the leader, whichever is faster | As spotkv's, but each request goes straight to its shard's leader |
| A wave | `sim reclaim` of one node | Clients leave a follower. A learner is added and promoted, and the follower removed | Each of a host's shards transfers its leadership, adds a non-voting replica, promotes it and removes the old one. The moves start evenly over two thirds of the notice |

The peers pay for no gateway and no encryption, their clients hear of every move at once, and Dragonboat neither orders a pipeline nor keeps a
write from applying twice. Dragonboat has its default log store, with 256 MiB of write buffers a host. Its number of workers, `--dragonboat-workers`, is worth trying on a new kind of machine.

**The wave** has a fresh cluster and 30 s of notice, at 5,000 operations a second (`--wave-rate`) in an open loop. The figure is the worst
10 s p99 from the notice until 10 s after the machine has gone.

**Peak** is the most throughput with no error and p99 under 50 ms. The search doubles the requests in flight until two
steps bring no gain, then tries one step in between. It stays within the gateway's 10,000 connections.
The figure comes from a longer run at the best setting, not from
the best sample. **CPU an operation** is the user and system time of all server processes, at 5,000 a second in an open loop.

## Order and transactions

What order and atomicity across hash tags cost: the range of three runs on a virtual machine of 32 cores (AMD EPYC) that ran nothing else, with six nodes and 256 shards.
The last row is from `bench/compare --only spotkv --quick`, with and without `--unordered`. The others are from `bench/one-redis`, on one node-redis connection.

| Work | Across tags, in order | On one tag, or unordered |
|---|--:|--:|
| A `MULTI` of two writes against one write: p50, ms | 2.9 to 3.2 | 1.2 to 1.3 |
| `MGET` of two keys against one read: p50, ms | 0.7 to 0.8 | 0.4 |
| A pipeline of 1,000 writes: p50, ms | 31 to 35 | 19 to 20 |
| 1,000 commands a second on one connection, 70% reads: p50, ms | 1.4 to 1.7 | 0.8 |
| The same: p99, ms | 9 to 15 | 2.6 to 2.7 |
| Peak of 32 pipelined connections with p99 under 50 ms, a second | 20,000 to 23,000 | 141,000 to 166,000 |

The ordered peak comes at pipelines of 16 to 24. Deeper ones pass the 50 ms: in samples of 1 s, those of 32 gave 14,000 to 19,000 a second with a p99 of 90 to 125 ms, and those of 64,
which the gateway batches, 35,000 to 42,000 with a p99 of 67 to 95 ms.

## Other scripts

Each builds spotkv, starts a cluster on `SERVER_CORES` (0-15), loads it from `LOAD_CORES` (16-23) and deletes it.
`DIR` (`/var/tmp`) holds the data, and `PORT` (7560) is the gateway's. They need Linux and `jq`, and all but `long-writes` take about two minutes.

| Script | Measures | Settings |
|---|---|---|
| `bench/loaded-wave` | Latency while two of eight nodes are reclaimed, at half of their peak rate | `RATE` replaces the search for the peak |
| `bench/long-writes` | Rate, longest write and memory, under writes to ten times what the caches hold | `DURATION` (10m), `MEMORY_MB` (512), `RATE` (flat out) |
| `bench/move` | CPU and bytes to disk for emptying one of six idle nodes | `SHARDS` (18), `SHARD_KB` (40000), `QUIET` (30 s after the last move) |
| `bench/one-redis` | Transactions and ordered pipelines, from one node-redis connection. Needs Node.js | `SHARDS` (256), `SECONDS_EACH` (5) |
| `bench/wide` | Each family of commands, from 16 callers, through the gateway and the Go client. Then a million keys that expire together | `--only-collections`, `--sample` |

## The cost of an operation

`bench/yardstick` runs builds of spotkv at the same moment under the same load, each with a network namespace of its own. Whatever else the host does slows them alike:
two copies of one build agree within 4% in CPU on an overloaded host. It can also run a *floor*, a program that only sends spotkv's messages and makes its syncs, which is not in this repository.

```
go run ./bench/yardstick OLD NEW                                  # reads, writes and 70% reads, at 300 a second for each of six nodes
go run ./bench/yardstick --floor FLOOR NEW --measures peak-read,peak-write,peak-pipelined
go run ./bench/yardstick OLD NEW --nodes 24 --gateways 24 --rate 100   # nearer to a cell, where few messages share a frame
```

Each figure is for one operation, and `a+b` is the nodes' and the gateways'. The ratio is of CPU, to the first row's. Switches count the times that a thread slept. Packets and bytes include
the clients', which are two packets without pipelining. System calls are counted only for root, with tracefs mounted. Disks are in memory unless `--dir` says otherwise.

## spotkv bench

`spotkv bench` loads any server that speaks the Redis protocol with `GET` and `SET`. By default it uses 200,000 keys
chosen by Zipf 0.99, random values of 1 KiB and 70% reads. It overwrites the keys under `--prefix` and leaves them behind.

```
spotkv bench --addr 127.0.0.1:6379 --connections 32 --pipeline 16,64,256   # closed loop: a run for each depth
spotkv bench --addr 127.0.0.1:6379 --rate 5000                             # open loop, timed from when each is due
spotkv bench --addr 127.0.0.1:6379 --rate 5000 --hot-connections 128       # the same beside INCR on one key
```

For a secured gateway, give `--password-file` and `--tls`. `--tls-ca FILE` names an authority other than the system's, and
`--tls-server-name` the name in the certificate, if that is not the host of `--addr`.

With a pipeline, a connection sends that many requests and waits for all their replies. Each is timed from the send. `--unordered` opts out of their order across keys.
An open loop of over 10 s also prints its worst 10 s p99. `--uniform` chooses all keys equally often.

Every answer is checked, and a failed request or a wrong answer makes the exit status 1. A value must be, byte for
byte, one that this run wrote to that key, and must not have been overwritten before the read began. The hot key's
counts must neither repeat nor skip. The full check of linearizability is in `sim run`.
