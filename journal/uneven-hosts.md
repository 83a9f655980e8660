# Uneven hosts, as a setting

## The problem

In [the full fleet's run](full-fleet.md), hosts stole 19% of the processors, and the tail was ten times its limit. One quiet box showed nothing of the kind.
A script outside the repository reproduced it, by stopping nodes from a timetable. Nobody else could run that, and the simulation's storms had other weather.

## The model

`internal/lab/weather` makes the timetables, and both the provider and the simulation play them.

| Part | Source |
|---|---|
| Shares are quantiles of a gamma distribution of shape 2, and the worst host has 3.9 times the mean | The full fleet: a mean of 19%, a tenth under 5%, a tenth over 35%, and the worst 74% |
| 70% of that in slices of about 5 ms, and 30% in pauses of 20 ms to 3 s | **A guess.** With it, writes fare as at the fleet's quiet gateways, which saw 279 ms |
| A share drifts every 4 to 12 s | A guess |
| Two nodes send 15 ms late, and every 15 s another sends 900 ms late for 3 s | The script's choice |

Gateways have no weather. A gateway that is stopped delays every request behind it, under any design.
The random numbers are not the script's, so a seed here is not the same weather as that seed there. The script's hosts of several machines and its starved planner were left out. A `slow` event can starve the planner.

## Playing it on real processes

| Option | Verdict |
|---|---|
| A `slow` step in the timetable for each stop | About 30 stops a second for each node, each a call on the control socket, and a line of the report. Not built |
| A goroutine for each machine, as `slow` has | Each holds a thread while it sleeps, and on busy cores wakes late, which lengthens the stops. Not built |
| **One real-time thread in the provider, for all machines** | It never waits for a machine's lock. A machine that is being changed misses that stop |

Without root the thread is ordinary. So the provider adds up the time between the signals that it really sent, and the report states that.

## In the simulation

The storms `uneven` and `uneven-loss` play 20 s of it in the small busy cell. They draw from a stream of their own, so no other seed changed.
They judge no p99 and CI does not play them: each seed takes about 30 s of CPU, and the tail that they show is the bug that takeover is to fix. Seeds 1 to 3, worst 10 s p99 in ms:

| Storm | Reads | Writes | Longest stall | False verdicts |
|---|--:|--:|--:|--:|
| `uneven` | 33, 48, 28 | 270, 287, 128 | 752, 1,274, 570 | 1,015, 1,235, 951 |
| `uneven-loss` | 56, 50, 33 | 324, 233, 164 | 685, 1,119, 587 | 937, 928, 945 |

Writes are in the range of real processes, with no tuning. The storms' clients call the router directly, so they send no pipelines.
