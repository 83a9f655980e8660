# Healing dense nodes

## The problem

A node of 200 GB took 33 minutes to get its standbys back, and the target was ten. One that rebooted under writes was copied whole after a minute.
The size of shards for such nodes had not been chosen.

## Standbys

The planner's model showed three limits, one behind the other.

1. **One destination.** A standby went to its team's seat or to the lightest machine, so once a replacement had come, all went to that.
2. **Few sources.** A routine copy comes from its own zone, and [teams](teams.md) put a lost machine's shards on only four to eight other machines there. In a cell of 45, one of them held over half.
3. **Half of the link,** and 128 MiB a second at most.

A machine is now *booked* only for the standbys that it can take or send within eight minutes of the notice. The rest go to the next lightest machines, and come from other zones.
The rate rises to 85% of the link while requests do not feel it, and stays within twice what was last carried, which is how it follows the disk.

These are the minutes from the loss until its standbys are back, with the share of its bytes that crossed zones. The model has 100 machines of 200 GB on 1 Gbit/s and 4,000 shards. The notice is two minutes, and the replacement comes three minutes after the loss.

| Routine copies get, MB a second | No bookings | Bookings |
|---|--:|--:|
| 94, three quarters of the link | 33 (0%) | 4.1 (17%) |
| 56, the old ceiling | Over 40 | 6.2 (28%) |
| 17, the least rate | Not run | **18 (51%)** |

So bookings are nearly all of the gain. **The target is missed where requests feel even the least rate,** and in a cell of 27 machines, which took 13.5 minutes.
Standbys that were spread are later moved to the replacement, so their bytes move twice. At two cents a GB, 17% of 200 GB is 70 cents a loss.

| Other option | Verdict |
|---|---|
| Take any open window while the cell's rate is too low, without leaving the zone | Built first. In the cell of 45, 20 of 116 standbys were still missing after 14 minutes, all behind one source |
| Scatter each team's lazy copies | More sources, but [twice the exposure](bugs/teams-repair-slowly.md) to chance failures, all the time |
| Cross zones whenever a source has been busy for some seconds | Needs no word from the planner, but every large rebuild would pay for it |
| A least rate that grows with the link | It could not yield, and clouds state a link's burst rate |

## A reboot

Three things cost the copy: the planner gave a silent standby up within two minutes, leaders kept no log on disk for it, and on its return it was overdue at once.
A machine that said it was stopping is now awaited for ten minutes, like an anchor. The log is kept for any member that is away, unless most of its pool went silently with it.

`bench/stress/absence.py USR1:300`, with nine nodes of 313 MB and 600 writes a second: clients wrote 181 MB, and snapshots took 5 MB.

**A machine that only falls silent is still awaited for two minutes at most.** Nothing tells it from one that was reclaimed, and five minutes of waiting would take half of the ten for its standbys.
If it returns later, it keeps the standbys that have not been replaced yet.

- The first version dropped the standbys at the very moment of the return. The new run's record, which no longer says "stopping", arrives before its first answer. The simulation found that.
- In a fleet of only two families, a promotion often crowds one, and the planner copied the voter instead. It now accepts that for a restart. In one such case of six, two thirds of the machine's bytes or more still moved after its return. We guessed that another machine had taken its seat, but keeping the seat changed nothing.

## The size of shards

The model again: 40 machines of about 24 GB lose four pools with 30 s of notice, and parking is off, so that triage alone counts.

| Shards, MB | Majorities lost | GB copied in the notice |
|--:|--:|--:|
| 50 | 0 of 3,200 | 69 |
| 200 | 4 of 800 | 65 |
| 800 | 4 of 200 | 57 |
| 3,200 | 11 of 50 | 0 |

Against that stands [what each replica costs](many-replicas.md). These are the writes of `lifetimes.py`, which is the worst case, one run each on four cores that were shared with other work. All ran at 3,800 to 5,700 a second.

| Replicas a node | 500 | 1,000 | 4,000 | 20,000 |
|---|--:|--:|--:|--:|
| Shards of a 200 GB node, MB | 400 | 200 | 50 | 10 |
| The five nodes' CPU for a write, µs | 204 | 244 | 384 | 580 |

So shards of 200 MB would save about a third of that CPU, and lose more in triage. A rescue outranks the CPU, so shards stay at 48 to 96 MB: about 3,000 replicas for 200 GB.
A fleet that is short of processors can set `--split-mb 384`.

## A wave on dense nodes

`scenarios/dense.yaml` got only about five cores of a busy machine, so it shows overload and no latency. It found one fault.
The planner allowed 1.25 changes under way for each machine, however many replicas that had, and the promotions took 28 s of a notice of 30. The bound now also grows with the shards. That has run only in the model.

Reading found another: a node gave its workers 16 cold jobs in a step, so 1,600 a second with steps of 10 ms. It now gives them up to 128, by its memory. The gain was not measured.
With `memory_mb: 320`, nodes of 5,000 replicas were at their limit and loaded very slowly, so the scenario has 512.

### On a host of its own

All 14 nodes and three gateways shared 32 cores and one disk. The scenario gives each process two processors and each node 512 MB, and its limit on the p99 is 50 ms. **No run met that.**

| Processors, memory | Rate | Runs | Stolen | Calm p99 of reads; writes, ms | Worst 10 s | Refused |
|---|--:|--:|--:|--:|--:|--:|
| 2, 512 MB | 27,000 | 3 | 2 to 11% | Up to 1,200; 1,300 | 1,100 to 1,600, by 5 s | Up to half, and some before the wave |
| 2, 512 MB | 13,500 | 1 | 0.1% | 35; 47 | 58; 77 | 0 |
| 4, 512 MB | 27,000 | 1 | 0.3% | 48; 63 | 69; 88 | 0 |
| 4, 2 GB | 27,000 | 1 | 0.3% | 31; 42 | 44; 61 | 0 |

The first three runs were cut off after the wave, so they judged no answers. The others had no error, wrong answer or lost write, and five voters again after 5.5 s.
An operation took 660 to 940 µs of CPU. At the full rate a node needs 1.3 to 1.7 cores in the calm and more in the wave, so two processors are too few. With 2 GB the data is no longer far above the caches.
What else stands in the way: at 2 GB the nodes waited for a processor 45% of the time, and synced their logs 54% of it. In one node's profile a third was system calls, and nothing that walks the replicas stood out.

`dense-rebuild.yaml` held all its limits twice. Standbys were back after 9.5 and 25.5 s, and the worst p99 was 1.06 to 1.12 times the calm's.

## Tests that pass by their seed

A slower sweep changed the order of moves in small cells, and `TestAScatteredCellGainsTeamsAndAnchors` failed: one shard was left away from a seat, where it needs two moves at once.
With the old sweep that happens in 4 of 12 seeds too. Small cells have the old sweep again, and the weakness remains.
Two seeds of `TestStorms` then showed a real fault: the ceiling on a machine's share barred levelling inside a pool whose machines were all above it. That is mended.
