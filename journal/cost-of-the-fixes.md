# What the fixes since `19472a2` cost in all

`19472a2` and `decd5ea` ran in turn, three times each, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. Each built its own load generator:

```sh
bench/compare --only spotkv --quick --rounds 1 --measures light,mixed,writes,wave
bench/compare --only spotkv --quick --rounds 1 --measures mixed,writes --unordered   # decd5ea only
```

Each cell has all three runs. Nothing was tuned, and no request failed in a wave.

| Measure | `19472a2` | `decd5ea` | With `--unordered` |
|---|--:|--:|--:|
| Worst 10 s p99 in a wave, reads, ms | 52, 3.30, 2.59 | 80, 2.34, 2.30 | |
| The same, writes | 61, 5.50, 5.70 | 94, 4.29, 4.06 | |
| Longest wait in the wave, ms | 86, 15, 18 | 121, 15, 11 | |
| p99 at 5,000 a second, ms | 61, 4.35, 3.90 | 52, 2.72, 3.49 | |
| CPU an operation at 5,000 a second, µs | 1,188, 749, 716 | 1,206, 671, 806 | |
| Peak at 70% reads, pipelined, thousands a second | 11, 202, 184 | 8, 24, 22 | 61, 156, 171 |
| Peak at 100% writes, pipelined, thousands a second | 4, 91, 92 | 5, 13, 13 | 98, 94, 97 |

The host was busy during the first run of each: the machine's processors waited for it for 426 and 543 s in all, against 3 s or less in the others.
Three earlier runs each, at `3a414cb`, agree with the quiet ones: writes' worst p99 in a wave was 4.3 to 4.9 ms against 4.8 to 5.5, and the peaks at 70% reads were 22 to 24 thousand, or 141 to 166 unordered, against 120 to 211.

On a quiet host the wave costs nothing more. The peaks of pipelines fell to about a seventh, because a pipeline now [keeps its order across keys](strict-order.md), which `19472a2` did not. Clients that opt out lose nothing that these runs can show:
the search for a peak varies by more than the gap.

`3b3970b`, which was never released, recorded an ordered peak of 65,000 at pipelines of 64. No release reaches that. With `--measures mixed`, in turn, `805eb72` peaked at 18,600, 21,800 and 21,200, and `3913ea9` at 19,800, 22,700 and 23,200.
At pipelines of 64 both carry about 40,000 with a p99 near 70 ms, which the search rejects. So the later fixes cost nothing here. Whether the rest went to the fixes before `805eb72`, or to another machine, was not traced.

`cell-storm.yaml` ran five times each at `54dfc73` and `d16c10e`, on 8 cores of such a machine. Neither had a client error, and the p99 was 54 to 295 ms and 37 to 150 ms.
