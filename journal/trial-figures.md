# Trial figures since the first release

These were taken while each part was being built, on a machine that other work overloaded. They answered one question each, and are too noisy for the manual.

## Moves

```
bench/move    # two minutes; SHARDS (18), SHARD_KB (40000), QUIET (30 s after the last move)
```

It empties one of six idle nodes, and counts what all nodes spent beyond their idle cost. Four runs on a heavily loaded 32-core virtual machine:

| Measure | Figure | Target | Outcome |
|---|--:|---|---|
| Bytes to disk for each one moved | 1.14 to 1.16 | 1.2 | Met |
| The source's directory, 10 s after its last replica left | From about 680 MiB to its log's 32 to 54 | Free | Met |
| CPU a MB | 7.6 to 12.7 ms | 2.5 ms | **Missed**. Most of it is waking threads for each paced chunk; unpaced it is 2.3 |

## Collections

```
DIR=/dev/shm bench/wide --only-collections --sample 700ms
```

All 16 callers use one key, through the gateway. A pair of commands is one transaction. In this run the nodes' disks were in memory, and other
work took the machine's load past 90 while the second column was measured, and the figures after that are about half as high. It shows only that no command
costs anything like the whole collection. `go test ./internal/redis/command -run xxx -bench Collections` counts rows and bytes: with 500,000 members, adding
one to a sorted set reads 7 rows and logs 2.3 KB, and `LPUSH` 4 rows and 1.3 KB.

| Command, on one key | 5 members: a second | p99, ms | 5,000 members: a second | p99, ms | 500,000 members: a second | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| SISMEMBER | 25,070 | 1.09 | 27,407 | 1.28 | 10,896 | 8.83 |
| SRANDMEMBER | 24,979 | 1.10 | 25,787 | 1.09 | 10,548 | 4.61 |
| SSCAN, a page | 25,134 | 1.14 | 26,833 | 1.30 | 10,660 | 4.54 |
| SREM and SADD | 17,440 | 1.50 | 16,862 | 2.24 | 8,151 | 7.23 |
| ZSCORE | 27,541 | 0.94 | 18,056 | 3.94 | 10,085 | 6.78 |
| ZRANK | 28,039 | 1.02 | 13,617 | 4.22 | 10,435 | 6.21 |
| ZRANGE, 3 in the middle | 27,429 | 0.98 | 13,534 | 4.61 | 9,434 | 6.78 |
| ZRANGE BYSCORE, 3 in the middle | 28,480 | 0.97 | 13,162 | 4.80 | 10,392 | 4.93 |
| ZREM and ZADD, in the middle | 17,771 | 1.54 | 8,092 | 6.14 | 6,567 | 12.67 |
| ZPOPMIN and ZADD | 17,849 | 1.52 | 9,228 | 5.06 | 8,129 | 6.14 |
| LRANGE, 3 in the middle | 29,590 | 0.90 | 11,765 | 4.93 | 10,277 | 5.44 |
| LSET, in the middle | 19,678 | 1.26 | 8,337 | 5.63 | 8,596 | 8.58 |
| RPOP and RPUSH | 14,663 | 3.87 | 6,172 | 10.50 | 6,734 | 7.62 |
| LPUSH and LTRIM | 15,044 | 4.61 | 6,565 | 7.30 | 6,690 | 8.96 |
| HGET, where all fields expire | 18,835 | 3.07 | 12,281 | 3.78 | 15,970 | 3.33 |
| HSETEX | 13,341 | 3.71 | 10,339 | 4.74 | 10,836 | 4.48 |

## Many gateways

```
bench/gateways                        # a minute; GATEWAYS (1000)
bench/gateways --write-bytes 30000
```

Five nodes of 256 MiB, with TLS, serve 1,000 sessions that each make a request every 2 s. One run each, on a 32-core virtual machine that other work overloaded.

| Measure | Planner | Another node |
|---|--:|--:|
| CPU, ms a second: idle | 3.3 | 2.5 |
| With the gateways reading | 138 | 43 |
| In the 10 s in which they all connect | 243 | 138 |
| Resident memory, MiB: idle | 60 | 62 |
| With the gateways reading | 130 | 100 |
| Peak, with them writing 30 KB values. The bound is 320 | 245 | 245 |

An idle connection holds 18 KB of heap and about 9 KB of stack at each end. A gateway dials a node when it first has a request for it, and
a handshake costs that node about 1 ms. No reservation counts connections, or the one frame that each may hold while the inbox is full.
