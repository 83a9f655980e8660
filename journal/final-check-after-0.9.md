# The last check of the promises after 0.9

A model that wrote none of the product made this check on real processes, at `4453d45e`. **It found no lost write and no wrong answer.**
It had 11 to 14 crowded cores, on a machine with a load of 80 to 300. So it judges no latency.

## The records

Clients recorded what they sent and got. Meanwhile nodes and gateways were killed, paused and cut off, and nodes returned on old, copied and empty disks. Each ran once, unless a count is given.

| Promise | Check | Size |
|---|---|---|
| Saved; linearizable; refused and never weakened; safe return | The audit's 20 tests of CI | About 740,000 recorded operations, and 780,000 on hot keys |
| The same | Ten more of the audit: hot keys under pauses, on islands and in mid-move, stale routes, restarts, a silent voter's return, bursts, many pools, long pipelines and backups | |
| The same for every type, expiry, scripts and watches | `history`, with mixed faults and with `MODE=disks`; `plain_history` | 1,050,000 and 216,000 answered |
| Synced before it is acknowledged | `power_cuts`, and the audit's `PowerCutsDropUnsyncedWrites` | The first: 33,317 writes, and 166 cuts of a disk's power |
| Atomic across keys | `cross_history`, with mixed faults and with `MODE=losses`; `transfers_in_trouble` | 79,108 requests in the first |
| A connection's order | `ShortPipelines`; `MiddlingPipelines` and `DeepPipelines`, twice each; `order_through_dying_gateways` | |
| A dead gateway leaves a prefix | `dead_gateway_leaves_a_hole` | 48 pipelines cut short |
| No job is lost or taken twice, and messages keep their order | `queue_history` | 17,069 jobs, and 8,851 messages |
| The feed, restores to a time, and a second region | `feed_meets_everything`, `regions_back_and_forth` | 19,217 lines, and 3 cut-overs |
| An upgrade from 0.9 under load | `test/upgrade`; `deep_order_in_trouble` with `MODE=upgrade,gateways,nodes,twitch` | 31,761 operations with no error; 247,775 commands in order |

`history` saw 238 writes apply after their client had given up and gone on at another gateway. [The terms](../docs/guarantees.md#for-applications) allow that.
CI's stages `audit`, `upgrade`, `faults`, `clients`, `deploy` and `scenarios` passed at this commit. `secured` and `small_scenarios` passed shortly before it.

## What the day's testing found

| Find | Cause | Outcome |
|---|---|---|
| Three shards stayed halted after one copied folder ran beside its original, in 2 of 5 runs of `SharedKeysTwins`. Without the change, 0 of 6 | The record of [a revival's last write](clones-and-the-last-write.md), which 867 seeds had passed | That change was reverted |
| On busy nodes, `slow_commands_in_a_pipeline` fails. In three runs beside 0.9, 20 of 108 `ZUNIONSTORE`s got an error, against none. Of its scripts 13 did, against 86 | Probably the gateway's rule, which takes a call for a stall if it outlasts twice its evaluation. A busy node saves more slowly than that. This is from reading | Open. The errors are truthful |
| "The images elected by themselves" | [The check asked their originals](changed-tests/status-from-the-originals.md) | The check is mended |
| Two tests of CI had [deadlines that judged the machine](changed-tests/deadlines-of-set-ups.md) | One failed on crowded cores, and the other was found by reading | Both are mended |
| A sentence of the manual was run as a command | It began with the program's name | The test reads only shell blocks |

`CLIENT LIST`, `CLIENT KILL`, `SLOWLOG` and `INFO` were tried on five gateways: new ones, blocked and streaming clients, 900 questions from 30 connections, an outage, and bad input. Nothing was wrong.
`spotkv plan` read or clearly refused 27 ways of saving its file, and about 40 bad inputs, but for three. It overlooks a malformed second YAML document, reads `0474` as octal, and overflows on prices near a billion.

## The fault checks

545 checks outside `ci.txt`, `open.txt` and `terms.txt` ran once, about ten at a time on six cores, at commits from `c08b36f4` to `4453d45e`. 515 held. The 62 of `ci.txt` held twice.

| The other 30 | Checks |
|---|---|
| Two are in the table above | |
| 26 held when they ran again with more room. For 14 of them 0.9 ran too, and held | Most had timed out. `resend_is_not_recognized` had counted keys twice: a starved gateway probably saw the resend before the close, which [the manual allows](../docs/gateway.md#resends) |
| Two did not run again, and need a quiet machine | `overload_reads` failed on crowded cores. `cold_reads_ailing` ran out of time, and had no verdict at 0.9 either |

`given_up_while_waiting` had failed once before. It held in two of two runs, and on 0.9. It gives its gateway 50 ms to read a write, and the terms allow what happens if that takes longer.

## Not covered

- The promise of steadiness, and every figure of speed or memory. The audit's tests of latency, overload, full disks and standbys' rebuilds did not run.
- Separate machines, real clouds, and clusters of over about 25 nodes. All processes shared one kernel and one clock, but in the checks of `clocks`.
- The checks of `open.txt` and `terms.txt`, and the check `memory`.
- Most fault checks ran before the last two changes, which are both in how a gateway divides and confirms pipelines. Those of `pipelines` and `loads` ran at `4453d45e`, and all held but `slow_commands_in_a_pipeline`. Most of `transactions` did not run again.
