# One admission control

This replaces the verdict and the intake of [overload](overload.md), and changes the window of [admission](admission.md). The tests and the testers are model-made.
All figures are from real processes on eight cores of a shared machine, whose load was 3 at first and over 100 for the later runs. Each is one run, unless it lists several.

## The problem

The full fleet refused 4 to 7% of its requests with processors to spare. A model tester showed the same on one machine, and three more faces of it:
[requests kept until they fail](bugs/jump-keeps-requests-until-they-fail.md), [a bulk load that collapses](bugs/bulk-load-collapses.md), and [clients refused though they wait](bugs/waiting-clients-refused.md).
The router's lines and the gateway's intake each had their own rate, their own start of an overload, and their own memory of it. Both took a refusal for proof of the next.

## What there is now

`router/admission` has the decisions, without I/O. A `Window` for each cell, with its `Bulk`, says what may be in flight. A `Queue` says whether a line is overloaded.
Each line has an instance of that one rule: the cell's, a late node's, that of large writes, and that of long pipelines. The door has no estimate, and was left alone. It reads only whether calls wait.

One instance for all was the aim, and was not built. Long pipelines wait in the yard, where the router cannot see them, and making them wait for its window would have kept trains small.

## The window

Two checks held at 0.10 on this machine, so each got a harsher form that does not: `idle_cell_on_harsh_hosts` and `traffic_jumps_higher`.

**The first guess was that jitter and queues differ in their quickest trips.** A trace said no. In ms of delay:

| | Quickest tenth | Median | Upper quartile |
|---|--:|--:|--:|
| An idle cell on harsh hosts | 0 | 65 to 81 | 154 to 183 |
| `fleet_in_small` | 0 | 16 to 32 | 40 to 78 |
| `cell-overload.yaml`, whose processors are full | 0 | 20 to 22 | 60 to 65 |

A saturated scheduler is jitter. So whatever allows for late hosts also allows for that overload, and had to be run in both.
The two light checks ran on two cores each and `fleet_in_small` on four, side by side.

| Step | Harsh idle cell, refused | `fleet_in_small`, refused | `cell-overload.yaml`: errors; median write, ms |
|---|--:|--:|---|
| 0.10, and main before this | 12%, 23% | 4.9%, 7.8% | 850 to 4,826 in seven runs; 401 to 487 |
| A base delay, learnt at the floor and whenever no call waits | 8.6% | 0.9% | **31,458**; 1,024 |
| That, ignored while refusing but for one second in four | | | 2,323; 508 |
| Shrink only after five late rounds | 7.1%, 10.6% | 2.6%, 0.9% | 6,204; 696 |
| That, and leave out trips that a silence of all nodes explains | 0.6% | 0 | 3,301; 598 |
| Silences, and shrink at any late round | | 1.5%, 1.6% | 385, 341; 389, 414 |
| The same, never strict | | 2.8% | 2,329; 655 |
| Silences, three late rounds, a base of 40 ms at most from the calm | | 0 | 814; 504 |
| Every refusing gateway opens its window for a trial | 0.3% | 0.3% | 2,297 to 7,613 in four runs; 598 to 893 |
| The same build without trials | | | 1,606; 541 |
| **Trials only from the floor, and only by half** | 0.2% | 0 | 1,327, 1,335; 557 |

| Wrong guess | What happened |
|---|---|
| A gateway whose calls do not wait sees the base delay | In an overload it is content because others yield. Half of the gateways learnt 140 ms and kept their whole demand, and the rest sat at the floor |
| The delay at the floor is the base | A gateway reaches its floor just when the delay is at its worst |
| All gateways can safely open together for a second | A few prompt rounds doubled every window, and the delay went to 600 ms |
| A refusing gateway should heed silent rounds too | One refusal then kept the window shut: 20% refused in `fleet_in_small` |
| A base should fade within seconds | A lower base made more rounds late, which lowered it further |

What did most is the plainest signal: when a gateway's own host holds packets up, all nodes fall silent together, and a queue does not do that.
The trial is for the rest, a longer path or late hosts at every node. It needs no message, since gateways already share their cell's clock.

**The cost.** In `cell-overload.yaml` the median request takes about 100 ms longer than in 0.10. Where only a trial can tell, a gateway refuses for 4 to 8 s first.

## Who is refused

A refusal sheds load only if its caller does not come straight back. So a connection marks a command as a *newcomer's* unless it follows a reply within 300 ms.
An overload begins when newcomers have come for 400 ms and the line keeps growing past 800 ms of work. It ends 2 s after the last of them.

| Option | Verdict |
|---|---|
| Pause the refusals now and then, and see whether the line grows | Not built. It takes 400 ms to tell, in which five times the capacity queues 2 s of work |
| End the overload in the first 100 ms without newcomers | A pool reuses its connections at once. Only a tenth of `cell-overload.yaml`'s calls were newcomers', and the line shed for under half of the time |
| Refuse only while the router's calls wait | `overload.py 16` then refused nothing, and had a goodput of 9%. Trains never fill the window |

## The margin

A write leaves a line only with five times the mean write's time left, and is sent again only with half of that. With the same margin for all, the audit's closed loops on throttled nodes
were refused after 0.7 s. So pipelines whose callers all wait keep the old quarter of a hold.

## Figures

| `bench/stress`, with the nodes on one core | 0.10 | Now |
|---|---|---|
| `overload.py 1`: capacity, goodput, `UNKNOWN` | 17,800, 97%, 0 | 20,900, 94%, 0 |
| `overload.py 16` | 13,700, 41%, 161; 11,900, 79%, 522 | 21,500, 100%, 0 |
| `storm.py`, on two cores: capacity, goodput | 23,800, 89% | 20,200, 86% |

At the end, `fleet_in_small`, `idle_cell_called_overloaded` and `traffic_jump_fails_requests` each held in three runs of three, with no failed request. `fleet_in_small` refused 27, 1 and 1 of 56,723.
`overload_reads` served 22,800 a second in turn with 0.9's 18,500. A prototype served 28,800 just after them, and that gap is not traced.

With the wait counted against the hold, `overload_reads` held in six runs of six, at 23,000 to 33,200 a second, the best two on a quieter machine. One of them had `CLIENTS=1500`.
`bulk_load_collapses` held in two of two, with 2 and 1 `UNKNOWN`, no timeout, and about 14,500 refusals.

One hot key through starved gateways had collapsed in the simulation. On real processes it did not, even at 0.10: `hot_key_through_starved_gateways` kept 93% of its peak there, with 1,201 errors, and 98% now, with 192.

## What is left

- `cell-overload.yaml` still has hundreds of `UNKNOWN`, mostly on the shard of its hottest key. Those writes wait at their leader, behind locks, where no round trip shows it.
- Clients that wait are still refused once their backlog outlasts a hold: see [why](bugs/queued-pipeline-overwrites.md).
- On separate machines, one cold jump to 75,000 a second had 746 errors in its first 5 s, against 19 with 0.10, and refusals took 1.9 s. An overload of short pipelines is probably recognised later, since a pool shows few newcomers.
- In `overload.py 1`, goodput was 55 to 94% in five runs, against 0.10's 83 to 98% in three. It refuses later, and the cause is not traced.
- An ordered pipeline is admitted whole, with up to 4 MiB, whatever room there is for bytes. Large replies are not counted.
