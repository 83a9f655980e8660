# A review of running time, tokens and waiting reads

A model-made review, by a model that wrote none of the code. It took the promises from the manual, read the clock and the waiting room to aim, and judged on real processes.
The machine was busy, so latency was not judged. Each find had a control, and was tried on `ce999f9`.

## What it found

All five were new since `ce999f9`. Each has been fixed, and its check has held since.

| Find | Measured | Cause | Check in `test/faults` |
|---|---|---|---|
| New machines that join together begin a time of their own, and the cell follows | 40 of 40 sessions of an hour deleted, in 4 of 4 cases | A node that heard only other new nodes for 200 ms took the cell for new | `newcomers_found_a_time` |
| A half upgraded cell loses the time of a restart | Sessions 8.2 s late for good after 8 s down. Under random restarts, locks of 3 s ended up to 2.7 s early | An old node's logged time was taken for its count | `restart_halfway_through_an_upgrade` |
| A key is read after its end, as most of its voters wake from a pause | 16 of 18 GETs, sent 2.5 s after the end. `ce999f9`: 0 of 6 | An unsure leader held writes, but answered reads | `expired_key_after_a_pause` |
| A read goes on waiting for a shard that has returned | 37 and 40 s, against 0.3 s | It stood in line behind MGETs that also needed another shard | `waiting_read_stuck_in_line` |
| Large reads that wait keep a gateway's memory | 192 of 192 writes of 100 kB to a healthy shard refused | Nothing bounded what waiting reads held | `waiting_reads_hold_memory` |

A sixth has only a unit test. The one holder of a parked shard lost a pause of 8 s for good, and at a restart also the time since its last write. Keys now catch up when new machines join, as on `ce999f9`, and are late until then.

The first find took three tries. With only old nodes as seeds it did not show, since a new node then learns of the others from the nodes that also tell it the time. It needs new nodes that are each other's seeds.

## What held

Probes ran through three gateways under `history.py`'s faults, with pauses and restarts of most or all nodes added. Its 13 runs of about two minutes had stepped wall clocks, new boot ids, two cells, parking, or an upgrade from `ce999f9` with one of its gateways.

| Promise | Tried | Result |
|---|---|---|
| A token applies once | 47,311 orders, each raced by two connections: commands, scripts, `MULTI` with and without `WATCH`, and pipelines, on one tag and on three. Attempts met 529 `UNKNOWN` | Every reply and every final count was right |
| Tokens at their edges | About 200 commands: bad input, `NOSCRIPT`, broken watches, flushes, replies of 8 MiB, full disks, a restore | As the manual says. A full shard still repeats a reply |
| No key ends early or returns | 6,406 locks, and 15,186 looks at sessions | None returned. Nine ended early, all in cells of two releases, and none after that fix |
| Dates are Valkey's | 2,080 sequences, in cells whose running time was two hours behind the date or ahead, through new and old gateways | The same, but for the unsupported `MSETEX`, and dates within the lead of 2^63, which are cut to fit |
| Dates survive copying | Backup, restore, export, import and `DUMP`, between cells four hours apart | To the millisecond, for fields too |
| A waiting read keeps its order | 32,244 reads with a write sent behind them, and 2,103 clients that left | No stale read, none that saw the later write, and no reply out of place |
| Waiting reads end | 2,000 at once, of eleven kinds, then closed, reset or served. 550 under `SIGTERM` | No socket or counted memory was left. The gateway ended in 14.3 s |
| Writes return when few peers answer | Three nodes of 24, paused or restarted | In 1.3 and 3.3 s. `ce999f9`: 0.0 and 1.4 s |
| The recorded histories | `history.py` in seven runs of six modes, and `cross_history.py` in five, one with two cells on stepped clocks | No promise broken |

After the last fix, one more run of the probes on stepped clocks placed 6,477 orders and saw no key late, and `history.py` held under pauses of all nodes.

## Not settled

- One lone read failed during an upgrade. The probe did not note its gateway, and one of the three was of `ce999f9`, where that is right.
- `history.py` cannot judge a run on stepped clocks, since its digests have `PEXPIRETIME` in them. One such run flagged four late writes among its other digests that differed. The same faults without steps flagged none.
- Leaps of hardware counters, and a reboot on synchronized kernels, were not tried.
