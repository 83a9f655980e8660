# `cell-storm` fails now and then (open)

**How it showed.** `TestBusyCell/cell-storm.yaml` allows no client error while a pool vanishes. It failed in CI with 60 errors, and passed with the same seed on an idle machine.

**Method.** Take processors away on purpose, on an otherwise idle machine of 32 cores (AMD EPYC). Four copies ran at once on disjoint cores, three times for each of two builds, with fresh seeds:

```sh
taskset -c 0-4 spotkv sim run scenarios/counted/cell-storm.yaml --dir DIR
```

| Cores | Build | Writes' p99 before the loss, ms | Client errors | Longest stall, s |
|--:|---|--:|--:|--:|
| 8 | `ce999f9` | **811**, 186, 182 | **18**, 0, 0 | 2.8, 1.0, 1.6 |
| 8 | `b3db633a` | 188, 180, 393 | 0, 0, 0 | 1.2, 1.2, 1.0 |
| 5 | `ce999f9` | 2,556, 2,523, 2,523 | 2,431, 379, 658 | 17, 4.1, 5.5 |
| 5 | `b3db633a` | 2,523, 2,523, 1,819 | 1,518, 533, 50 | 5.9, 6.0, 3.6 |
| 4 | `ce999f9` | 2,621, 2,556, 2,523 | 2,899, 2,426, 1,599 | 21, 6.3, 17 |
| 4 | `b3db633a` | 2,523, 2,556, 2,556 | 1,520, 2,294, 6,108 | 7.9, 13, 12 |
| 3 | `ce999f9` | 3,244, 2,621, 2,687 | 11,298, 6,278, 4,435 | 38, 32, 30 |
| 3 | `b3db633a` | 2,785, 2,818, 2,884 | 8,181, 10,185, 8,411 | 37, 31, 35 |

In the one failure on 8 cores, the virtual machine's processors waited 14.5 s for their host, against 0.4 to 1.2 s in the other five runs.

**Cause.** The cell has too little headroom, and a silent loss is mended in a time that grows with its round trips.

- An operation costs 1.5 to 1.7 ms of processor time here, so the calm needs over five of the eight cores. With five, writes time out before any machine is lost.
- In between, the calm passes and the loss does not. One such run, beside other work, had a calm p99 of 565 ms and 336 errors, all of requests that fell due from a second before the loss to four after it.
  Verdicts came over two seconds (574, then 618, then 103), and pre-votes went on for four. The errors were `has a leader that does not answer` and `cannot reach enough of its replicas`.
  That fits the suspicion timeout, which is three slow round trips, with an election's rounds on top: at trips of a few hundred ms they pass a write's hold of 2.5 s. The timeout itself was not traced.

**Fix.** In part: [a lost pool is found sooner](../starved-machines.md#a-loss-on-busy-hosts), and teams elect together. On five cores two runs still had 14 and 209 errors. The test is unchanged. A shorter timeout trades these errors for false verdicts, which is [how cells used to collapse](busy-cell-collapses.md).
It needs a cheaper operation, and requests that go round a late voter without waiting for a verdict. CI gives the test the machine to itself, so only a busy host can fail it.

**After the fixes of [background work](../background-work.md) and admission** it is still open. These runs shared half of their eight cores with a full run of CI, which ended during the last ones. The last five of each build were in turn.

| Build | Runs that passed | Client errors in the others |
|---|--:|--:|
| Release 0.10 | 3 of 5 | 107, 5 |
| `1db482a1` | 7 of 12, and the last four | 17, 18, 794, 318, 634 |

The errors of 0.10's worse run came when the traffic began. In three of the newer build's they came at the loss or within ten seconds of it, mostly as `has no leader`, and one shard failed for 5.4 s on end.
**So the newer build may be worse at a loss on crowded processors.** The runs are too few, and the crowd too uneven, to say. One suspect is the allowance: on late hosts it saves up 16 shards, where one turn used to elect a whole team's.

On a quieter machine `758e45a6` passed 14 of 15, three at a time on eight cores each, with 1 to 7% stolen. The one failure had 11 `UNKNOWN`, from four seconds after the loss, and the first was `has no leader`. It is not traced.
