# Reclamation notices

A node asks a metadata service only when started with `--cloud`, and then twice a second. `--metadata-url` replaces the
usual address. With `--cloud`, a missing `--pool` or `--zone` comes from the machine's type and zone, and `--family` with them.
With `--on-demand`, the pool's type ends in `-on-demand`.

| Source | Signal | Deadline |
|---|---|---|
| `--cloud aws` | `spot/instance-action`, with IMDSv2 | Its `time` |
| `--cloud aws` | A rebalance recommendation | None: a hint, on which the node sheds its leaders |
| `--cloud aws` | `autoscaling/target-lifecycle-state` is `Terminated`, or a warm pool's state other than `Warmed:Running` | 2 min after it is first seen; see AWS |
| `--cloud gcp` | `instance/preempted` | 30 s after it is first seen, or `--gcp-notice` |
| `--cloud gcp` | `instance/maintenance-event` announces a live migration or a stop | None: a hint, for as long as it says so |
| `--cloud azure` | A `Preempt`, `Terminate` or `Redeploy` event that names this machine | Its `NotBefore` |
| `--cloud aws`, `--cloud azure` | A scheduled event on AWS (retirement, stop, reboot); `Freeze` or `Reboot` on Azure | None: a hint, from 2 min before its `NotBefore` until it is over |
| SIGTERM | | 30 s. The node exits once it holds no replica, or then |

On Google Cloud, set the machines' `preemptionNoticeDuration` to 120 s and give the nodes `--gcp-notice 120s`. The metadata service
does not tell the two lengths apart, and the default 30 s run while the system is already shutting down.

A request may take 2 s. Until Azure has answered once, a request may take 150 s, since the first one turns its service on.
A time that the cloud names is due by the machine's clock or by the cell's agreed time, whichever is ahead, and outlived only by both. If most clocks have gone back and it seems over 2 minutes away, it is also due by the time as it ran before.
For 2 minutes from its coming, the time that keys expire by and the node's own count must have passed it too.
A jump of the clocks during a notice cannot end it, and one that they had outlived stands again if they go back before its time.
A deadline that is past or garbled when first seen means "at any moment" for the next 2 minutes.
Only a spot notice from AWS, with no signal from an Auto Scaling group beside it, is a false alarm once outlived. Every other signal then means "at any moment" until the service withdraws it.
A notice that disappears is withdrawn, but errors and timeouts withdraw
nothing, and SIGTERM cannot be withdrawn. SIGINT and SIGKILL stop a node at once, which is always safe.

All three clouds have been tested against mocks only.

## What a node does

On a notice it tells its cell the deadline, and goes on serving. The planner [promotes standbys](placement.md#standbys) in the place of its voters,
and copies only the shards that have none. Leaders count the time left by that machine's own clock too, so no wrong clock makes them act late, unless most have gone back.

| Time left | The node |
|---|---|
| Over 3 s | Spreads its leadership transfers over about half of the time up to 3 s before the deadline. A leader that is to be replaced hands over just before that |
| 3 s or less | Transfers the rest at once, 16 at a time |
| Unknown, after a hint | Transfers them within 2 s |
| 5 s past the deadline | Takes the notice for a false alarm, unless it means "at any moment" or SIGTERM has come |

A transfer that fails is tried again without waiting for another turn.

A machine that is taken early may still lead some shards. They elect new leaders as after any silent death.

## Under load

Transfers, promotions and parking all go through a shard's log, behind the writes that are on their way. So a leader keeps that queue short in time (`replica/queue.go`).
It refuses a write as busy, and the gateway holds it and tries again, in these cases:

| When | A write is refused if |
|---|---|
| Always | An entry has been on its way for over 1 s, or those on their way need over 15 s of the links |
| A deadline takes the leader, or leaves fewer than three voters | It might still be on its way 3 s before that deadline. A queue of under 32 KiB is always allowed |

The leader counts on an eighth of the slowest member's `--link-mbit`, and on 100 Mbit/s where that is not stated. It also allows twice the time of its slowest recent entry.
So without the flag, such a shard refuses a write of 4 MB for about the last 6 s of the notice, and one of 15 MB for the last 13 s. The steps that end a transaction's locks are never refused for time.

A node's shards share its link, so it also counts its writes of 32 KiB or more until every voter has them (`replica/flights.go`). Those are *slow* if they take over a quarter of the time that it counts on.
A shard that has logged or refused so much at once in the last 15 s refuses another such write in these cases too. Smaller writes go on.

| When | A large write is refused if |
|---|---|
| Always | The node's are slow and need over 7.5 s of the links, and the shard's commits take over 0.2 s |
| A machine of the cell is doomed | The node's need over 1 s of the links, and are slow or the rate is stated. Or a slow one has just arrived: the link is then left to the moves for up to as long again |
