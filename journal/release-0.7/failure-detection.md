# Failure detection and recovery

A reclaimed machine sends no reset, so silence is the only sign of its death. This page says how nodes tell that from lateness, and in what order they mend a loss.
There is nothing to configure, and none of it bears on safety: a wrong verdict costs elections. Gateways have [their own rules](overload.md), and so do [slow machines](slow-machines.md).

## From a late answer to a verdict

| After | Step | Why |
|--:|---|---|
| 0 | A node **probes** the machine with a ping. It does so for two neighbours every 400 ms, and for any machine that keeps a request waiting, its own or a gateway's | There is one probe at a time, however many shards and gateways ask |
| 50 ms | It needs three other machines to have been prompt since, or fewer in a small cell. If their frames do not show that, it calls the **roll**: it pings six | Otherwise the fault may be the node's own, or the network's |
| | It reports the suspect to the cell's three **announcers**: the first machines by id that are well, in three pools | One bad link then disturbs nobody else |
| 75 ms | An announcer that gets no answer either sends the cell an **alarm**, with all its suspects in one frame. It also probes the rest of their pools | A lost pool costs each node a few frames of alarms |
| 150 ms | Each node has made its own probe and roll call, and reaches its **verdict**: the machine is *silent* | No node acts on another's word |

The times are those of a cell that is well. If no announcer answers, a node tells the cell of its verdict itself.
A node that no roll call answers reaches its verdicts a second later, since it may be the one that is cut off.

Only a pong clears a machine. A node pings five silent machines a second at most, and at once one that it hears from.
A machine that was silent for over a second is told to check all its replicas. An alarm never goes to its suspect.

## The suspicion timeout

Nearly every frame between nodes measures a round trip. The **slow round trip** is the one that an eighth of the machines exceed, and two at least.
It rises within a few round trips, and falls by half in about 270 ms. The suspicion timeout is three times that, from 150 ms to 3 s (`roster/suspicion.go`).

The steps above, elections, leadership transfers and resends between replicas all go by it. The planner waits longer for reports and answers by as much as it has stretched.

| Case | What changes |
|---|---|
| One machine answers slowly | Its own timeout is three times its round trip, less what the slow round trip has fallen by since |
| An outage ends, and delivers a burst of old frames | Little: a round trip counts for at most twice the one before, plus 50 ms |
| An alarm turns out false, as when a host pauses | Verdicts wait twice as long as that pause, up to 400 ms. That wears off in 10 s, and does not apply when most of a pool is missing (`roster/pauses.go`) |
| Many probes are answered after all | Each uses 4 ms of a budget of one second a second, and a false alarm that much for every machine. Over it, a machine rests for two timeouts between probes, and alarms wait a whole timeout |

## Recovery in order

Each node keeps one line (`replica/recovery.go`). Its messages to a peer share a frame.

| Order | Work | Pace |
|--:|---|---|
| 1 | A campaign that a request waits for | At once |
| 2 | Other campaigns | Ten a second, less those above, and faster if the line would take over about 1.6 s. Slower as the timeout stretches |
| 3 | Promotions | When no campaign waits. The planner [spreads them](placement.md#standbys), and the node spaces them out while the timeout is stretched |
| 4 | New standbys | The same, when no promotion waits |

Copies of voters never wait in this line. If a silent leader answers again, the shards that are still in line keep it.

A request that has passed its gateway's deadline by the time a node takes it up is refused. It starts no round of messages, and hurries no election.

## Limits

- A machine that pauses for longer than the timeout, while the others are prompt, looks dead. Its shards with waiting requests elect other leaders.
- A shard that no request needs may be without a leader for about 1.6 s after a pool's loss. The status counts it as `unavailable`.
- Nodes of the third release tell the whole cell of each suspect themselves, and hold their elections all at once.

`spotkv sim seconds` shows verdicts, alarms and votes for each second of a run. `journal/failure-detection.md` has what each rule gains.
