# What the fixes since 0.8 cost in all

`92107043` and `c269e0c4` ran in turn, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Six nodes had their disks in memory.
Its processors waited for their host for 19 to 27 s in each run of the first, and 8 to 14 s in each of the second, which flatters the second.

```sh
yardstick SPOTKV --measures mixed,peak-mixed,peak-pipelined --in-turn --duration 6s --warmup 2s
bench/queues flow publish    # with each case cut to 2 s
```

| Median and range | `92107043` | `c269e0c4` |
|---|--:|--:|
| p99 at 1,800 a second, ms | 2.46 (2.34–2.88) | 2.53 (2.37–2.56) |
| CPU an operation there, µs | 677 (648–714) | 660 (635–671) |
| Peak, a second | 51,300 (42,900–53,400) | 62,100 (56,900–62,600) |
| Pipelined peak | 60,200 (50,400–64,100) | 61,300 (59,000–62,000) |
| `BRPOP` by 500 consumers, jobs a second | 36,900 (35,600–37,200) | 35,500 (35,100–35,500) |
| `BLMOVE` on one tag | 25,100 (24,600–28,100) | 24,400 (22,700–25,400) |
| `BLMOVE` across tags | 4,800 (4,700–4,830) | 4,500 (4,310–4,550) |
| Messages a second to 4 subscribers | 16,600 (16,300–20,100) | 15,500 (15,500–15,700) |
| The same to 400 | 3,940 (3,770–3,950) | 3,950 (3,780–4,090) |

The main job shows no cost. `BRPOP`, `BLMOVE` across tags and publishing to few subscribers are 4 to 7% slower. Which fix costs that was not separated.
These loads have no scripts, events or faults. Each [bug's file](bugs/README.md) says what its fix costs in service.

## With the second round

`6dea4625` [confirms writes across shards after a second round](bugs/recover-drops-a-confirmed-transaction.md). It ran against `92107043` in the same way, with the first command only. The processors waited 0.4 to 12 s in a run.

| Median and range | `92107043` | `6dea4625` |
|---|--:|--:|
| p99 at 1,800 a second, ms | 2.14 (2.05–2.24) | 2.18 (2.00–2.34) |
| CPU an operation there, µs | 605 (592–625) | 636 (625–670) |
| Peak, a second | 61,100 (59,000–67,200) | 66,000 (64,000–66,800) |
| Pipelined peak | 63,100 (59,500–68,100) | 49,700 (49,400–50,300) |

The pipelined peak is 21% lower, and an operation of the main job takes about 5% more CPU. The second round is the likely cause of the first, but was not timed alone.

## After the last fixes

`05b804f7` ran in the same way. The processors waited 0.5 to 10 s in a run.

| Median and range | `92107043` | `05b804f7` |
|---|--:|--:|
| p99 at 1,800 a second, ms | 2.05 (1.94–2.08) | 2.14 (2.03–2.14) |
| CPU an operation there, µs | 592 (542–593) | 594 (564–645) |
| Peak, a second | 65,500 (61,500–72,500) | 70,300 (62,800–72,800) |
| Pipelined peak | 71,900 (68,900–74,400) | 51,800 (49,800–57,500) |

The pipelined peak is 28% lower. The other ranges overlap.
