# What the fixes since `19472a2` cost in all

`19472a2` and `3a414cb` ran in turn, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Each built its own load generator:

```sh
bench/compare --only spotkv --quick --rounds 1 --measures light,mixed,writes,wave
bench/compare --only spotkv --quick --rounds 1 --measures mixed,writes --unordered   # 3a414cb only
```

Each cell has all three runs. Nothing was tuned, and no request failed in a wave.

| Measure | `19472a2` | `3a414cb` | With `--unordered` |
|---|--:|--:|--:|
| Worst 10 s p99 in a wave, reads, ms | 2.62, 2.98, 2.59 | 2.34, 2.40, 2.18 | |
| The same, writes | 5.31, 5.50, 4.80 | 4.86, 4.42, 4.29 | |
| Longest wait in the wave, ms | 17, 21, 14 | 14, 13, 19 | |
| p99 at 5,000 a second, ms | 3.10, 2.94, 3.58 | 3.20, 2.82, 2.82 | |
| CPU an operation at 5,000 a second, µs | 738, 719, 712 | 742, 687, 702 | |
| Peak at 70% reads, pipelined, thousands a second | 120, 211, 185 | 22, 23, 24 | 141, 166, 146 |
| Peak at 100% writes, pipelined, thousands a second | 94, 89, 93 | 12, 13, 14 | 121, 99, 99 |

The wave costs nothing more. The peaks of pipelines fell to about a seventh, because a pipeline now [keeps its order across keys](strict-order.md), which `19472a2` did not. Clients that opt out lose nothing that these runs can show:
the search for a peak varies by more than the gap.

`3b3970b`, which was never released, recorded an ordered peak of 65,000 at pipelines of 64. No release reaches that. With `--measures mixed`, in turn, `805eb72` peaked at 18,600, 21,800 and 21,200, and `3913ea9` at 19,800, 22,700 and 23,200.
At pipelines of 64 both carry about 40,000 with a p99 near 70 ms, which the search rejects. So the later fixes cost nothing here. Whether the rest went to the fixes before `805eb72`, or to another machine, was not traced.

`cell-storm.yaml` ran five times each at `54dfc73` and `d16c10e`, on 8 cores of such a machine. Neither had a client error, and the p99 was 54 to 295 ms and 37 to 150 ms.
