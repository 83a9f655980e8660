# Slow machines

A machine is **slow** when it keeps others waiting much longer than its neighbours do: its packets are late or lost, it is
short of processor time, or its disk pauses. There is nothing to configure.

| When | What happens |
|---|---|
| At once | A read or write that a follower keeps waiting is [tried elsewhere](replication.md) after a few milliseconds |
| After 0.4 to 1 s | It tells its cell that it is `slow`. Its followers elect other leaders, and writes and reads pass it over |
| Up to 0.5 s later | Gateways have that, and the new leaders, with their next map |
| After a minute of it, with no calm of 10 s | It is `long slow`: it is emptied like a draining machine, is not ready, and stops being the planner |
| After 10 s without a sign | It is well again. Each relapse within an hour doubles that time, up to 10 minutes. A restart also clears it |

`spotkv status` and the status page show the state, and the JSON has `slow` and `long_slow`. The node logs `speed changed`
with its own figures and its neighbours', which say what is at fault.
Monitoring has the metrics and the alert. Replace a machine that stays slow.

## How it is found

A node judges itself, so the whole cell has one opinion, and a slow machine cannot blame the others.

It measures four things from the work that it does anyway (`roster/lag.go`, `loss.go`):

| Figure | Is | Stands out at |
|---|---|---|
| Round trip | The shortest to each machine, as long as most of them had it. Frames carry a clock and an echo for this, in about two bytes | Twice the neighbours', plus 8 ms |
| Processor | The most that a timer was late | Twice the neighbours', plus 8 ms |
| Disk | The longest wait for a single read, however many a request makes, or for a synced write to the log | Twice the neighbours', plus 25 ms |
| Lost packets | What the kernel's TCP counted in the last second. A node leaves out its worst peer, and its neighbours leave out that node | Three times the neighbours' share, and at least 10 packets and 0.5% |

The first three are taken every 100 ms, and a node goes by the fourth worst of its last ten. When one looks bad it asks its neighbours for theirs: the next five
in its zone, or others where that has fewer (`roster/slow.go`). The median of their latest figures counts. If they were as bad themselves in the last 15 to 30 s, the trouble must also last for about 1.3 s.
Idle ones set timers and make empty log writes for 2 s, to have something to measure. Asking costs at most five pings every 2 s, or four such rounds in a row after a calm, and a fifth about another figure.

## When nothing moves

| Case | Why |
|---|---|
| A zone or the whole cell is slow or overloaded | So are the neighbours |
| A busy cell's machines take turns at being the worst | While the neighbours' round trips are over 12 ms, a machine must stand out for 5 s |
| Bursts of up to a second go round the disks | The neighbours remember theirs |
| A link between zones is slow | Round trips within the zone are not |
| A gateway is slow | Gateways have no say |
| One pause, or a step of a clock | It spoils fewer than four figures |
| A hot key | A machine with three times the traffic of its second busiest neighbour is busy, not slow. The planner balances load |
| Large values fill its link | Only lost packets count while they may be on their way, at `--link-mbit` or else 12 Mbit/s |
| More than an eighth of a cell stands out | Only so many may be slow, and at least one |

## Limits

- A machine that is alone in its zone is compared with other zones, so it is slow if that zone is far away. It loses its leaders, but never becomes `long slow`.
- For up to 35 s after a trouble that its neighbours shared, a machine that is no worse than that is found about a second later, and not at all in the first 3 s.
- Lost packets show only under traffic: at 5%, some 300 packets a second.
- A busy machine, or one that always has large values on its link, is not found even if it is slow as well.
- An emptied machine measures only writes to its disk. If just its reads are slow it recovers, gets replicas, and relapses.

## Figures

In the seeded simulation, with 19 machines at 300 operations a second each (`go test ./internal/lab/detsim -v -run 'WithinASecond|DeadLeader' -load-seeds 16`):

| Fault | Leads nothing after |
|---|--:|
| Packets 40 ms late | 0.54 to 0.64 s |
| 5% of packets lost | 0.34 to 0.80 s |
| 5% of a processor | 0.42 to 0.56 s |
| A disk that pauses for 100 ms in every 200 | 0.44 to 0.88 s |
| Silent death: the longest write, on one seed | 0.19 s |

The scenarios `slow-packets`, `slow-loss`, `slow-cpu`, `slow-disk` and `leader-dies` play the same on real processes.
