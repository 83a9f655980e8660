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
