# What the fixes since 0.8 cost in all

`92107043` and `0160c97d` ran in turn, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Six nodes had their disks in memory.

```sh
yardstick SPOTKV --measures mixed,peak-mixed,peak-pipelined --in-turn --duration 6s --warmup 2s
```

| Median and range | `92107043` | `0160c97d` |
|---|--:|--:|
| p99 at 1,800 a second, ms | 2.24 (2.21–2.27) | 2.18 (2.02–2.21) |
| CPU an operation there, µs | 609 (608–636) | 629 (580–656) |
| Peak, a second | 68,500 (53,000–69,800) | 69,100 (64,300–70,000) |
| Pipelined peak | 65,800 (59,200–66,500) | 66,500 (63,400–69,600) |

The ranges overlap in every row. These loads have no scripts, events or faults. Each [bug's file](bugs/README.md) says what its fix costs in service.
