# Architecture

spotkv is one binary. Every part is a process of its own.

```
                                   +--reads--> any 3 of a shard's 5 voters
                                   |
application --Redis protocol--> gateway --> shard leader --Raft--> 4 followers and a standby, each in another pool
                                   ^             ^
                            routes |             | orders
                                   +-- planner --+        one per cell, on any node; advice only
                                          |
                                  other cells' planners   they exchange the atlas
```

The glossary has the words. A path such as `replica/writes.go` is a package of the table below, and a file in it.

## Packages

Decisions are state machines with no I/O, clock or goroutine; a test keeps them so. Drivers own the rest. The
deterministic simulation is another driver for the same state machines. A layer imports only those above it in
this table (`test/layers`).

| Layer under `internal/` | Package | Job |
|---|---|---|
| `base`: vocabulary | `cluster` | Ids, agreed time, machines, keys to shards, membership and quorums |
| | `wire`, `codec` | Messages, frames and their encodings ([protocol](protocol.md)) |
| | `rows` | Ordered rows, as layers of changes over the disk |
| | `budget` | The [shares of memory](memory.md), and the rule for overload |
| | `disk`, `eval` | The contracts with storage and with the commands |
| | `fifo`, `stat`, `invariant` | Queues, running estimates and assertions |
| `core`: state machines | `node` | One node: founding, joining, health, the queue of snapshots, reports, the atlas |
| | `replica` | Raft groups: writes, reads, elections, admission, moves, parking, checkpoints |
| | `replica/*` | The parts that need no node: `consensus` (etcd's Raft library), `entry`, `wal`, `dedup`, `txns` (locks and commit records), `reads` and `move` |
| | `membership` | The next configuration of a shard, and which steps are safe |
| | `roster` | The cell's machines: gossip, failure detection and slowness |
| | `planner` | Placement, triage, balance and status |
| | `hotspots` | The hottest and largest keys, for the status |
| | `scheduler` | Paces a node's background work, and shares its links in strict order of class |
| | `router` | A gateway's routing, [admission](overload.md), holding and retrying |
| `redis`: commands | `command`, `script`, `scripting` | The Redis commands on rows; `EVAL`, over a metered Lua interpreter (`script/lua`) and its libraries; the contract between the two, which keeps Lua out of the client |
| | `txn` | Drives [transactions](replication.md#transactions) and ordered batches, on top of a router. It does no I/O either |
| | `resp`, `rdb` | The Redis protocol; RDB files and `DUMP` payloads |
| `driver`: goroutines, sockets and disks | `server` | Runs a node |
| | `mark` | A few bytes in the machine's memory, which vouch for the disk after a crash |
| | `store`, `table` | The log, the manifest and compaction; sorted files of rows |
| | `credentials` | A port's passwords and certificate, which can be reloaded |
| | `spool` | Scratch files for the log under a snapshot |
| | `transport`, `snapshot` | Frames over TCP and TLS, and polls over UDP; paced snapshots |
| | `cloud` | Notices from a metadata service |
| | `dispatch`, `gateway` | Runs a router; serves Redis clients on top of it |
| | `loop` | A state machine's inbox and timer, for `server` and `dispatch` |
| | `threads` | Keeps a lightly loaded process on one processor |
| `ops`: operation | `admin` | The operator's commands |
| | `backup` | Backups to a directory or S3, and restores; import and export of RDB files |
| | `monitor` | The HTTP port: health, metrics and the status page |
| | `settings` | Flags from variables and a file |
| `lab`: test apparatus | `detsim` | The deterministic simulation |
| | `provider` | The simulated cloud, with real processes |
| | `scenario`, `scenario/runner` | Turns a scenario into a timetable; plays it |
| | `traffic`, `check`, `report` | The workload of an application; the model of a key, which judges its histories and the simulation's; a run's report |
| | `bench` | Throughput and latency on plain reads and writes |
| | `loadgen`, `latency`, `precise` | The load generator under `traffic`, `bench` and `bench/families`: open and closed loops, bulk loading, keys and values; histograms; exact sleeps |

| Elsewhere | Holds |
|---|---|
| `cmd/spotkv`, `cmd/detsim` | Flags, and the wiring of the packages |
| `client` | The public Go client, on the same router as the gateway |
| `scenarios` | Scenario files, and tests on real processes |
| `test` | Tests of the whole, such as planted bugs and real client libraries |
| `bench` | [Benchmarks](benchmarks.md): scripts, and the comparison with other stores |
| `deploy` | The Debian package, alerts and a dashboard |

## A write

1. The gateway parses the command (`gateway/handle.go`), and queues it behind its connection's others. All that have queued travel as one call if they share a hash tag (`gateway/lane.go`),
   and otherwise as one [transaction](replication.md#transactions) (`gateway/order.go`).
2. `dispatch` hands the call to the router, which sends it to the shard's leader with the gateway's session, a sequence number
   and a deadline, and retries it (`router/call.go`). If this gateway [gave up](replication.md#writes-that-were-given-up) an earlier write on the tag, the call first waits behind a fence (`router/fence.go`).
3. `transport` delivers the frame. The node's next step (`server/life.go`) passes it through `Node.Receive` (`node/node.go`) to `Host.Serve` (`replica/requests.go`).
   While compaction or checkpoints are behind, or space is short, it waits there for its turn (`replica/throttle.go`).
4. The leader (`replica/writes.go`) looks the number up, so that a retry gets the first reply (`replica/dedup`). Otherwise
   `command/evaluator.go` evaluates it on top of the writes already proposed, on a [worker](#off-the-event-loop) if it needs the disk.
5. The changed rows and the reply join the shard's next entry (`replica/entry`). It is proposed at the end of the
   step, or under load once the entry before it is applied.
6. `replica/drain.go` carries out what Raft then asks for. The entry goes at once to one follower in each other zone, and to
   the other two and the standby [from their own zone](replication.md#relaying-entries), on a later frame (`replica/fanout.go`). Followers never evaluate a write.
7. Each node puts the entries of all its shards in one synced write to its one log (`replica/wal`, `store/log.go`), and all its messages to a peer in
   one frame (`wire/outbox.go`). `replica/drain.go` holds back each acknowledgement, the leader's own too, until that sync.
8. Committed entries are applied to rows in memory (`replica/apply.go`). The reply leaves once the entry is also saved: synced by a majority of the voters, in three pools (`replica/saved.go`). The standby never counts.
9. Later a checkpoint writes those rows to tables and frees the log (`replica/checkpoints.go`, [storage](storage.md)).

## A read

It takes one round trip, and needs [a majority but no particular machine](replication.md#reads). There are no leases.

1. It reaches the router as a write does, and waits behind the same fence. The router polls three voters at once (`router/poll.go`).
2. `Host.Serve` passes the poll to `replica/polls.go`, where each voter says how far its log has changed the key's rows.
3. The one in the gateway's zone also evaluates the read on its applied rows, and so does the leader if that one may be behind. Each looks in memory and in its
   cache of stored rows (`replica/cache.go`), and leaves the tables to a worker.
4. The router returns a value once a majority's answers show that it has every saved write (`router/tally.go`). If one is late, it asks other voters after a few milliseconds.
5. What no poll can settle goes to the leader as a write does: a read during a change of members, a large request or reply, or a key whose expiry is not yet in the log.
   So do most reads while the nodes are saturated. The leader (`replica/readindex.go`) asks a quorum whether its term is still current, evaluates the read, and answers once all that it could have seen is saved.
   For an expired key, an entry first moves the log's time on, so that the key can never return.

## Off the event loop

The loop evaluates a request only on rows in memory. One that needs the disk, runs a script or is large goes to a worker, with a
fixed view of the shard (`replica/jobs.go`). A write that returns is kept only if no row that it touched has changed or expired, and
otherwise runs again while other writes to that row queue behind it (`replica/concurrency.go`). If it is large or has lost twice, it *claims* all that it touched (`replica/claims.go`).
If it then loses to an expiry, the claim also holds the log's time for its next run. Requests that would see a later expiry, read `TIME` or span tags then wait, and other writes go on. A panic fails only its request.
Workers are in *lanes* (`eval.Lane`). Those have nothing to do with the queues of that name in `gateway`, for a tag, and `router`, for a shard.

| Lane | At once on a node | For |
|---|--:|---|
| Light | 16 | Disk reads, and scripts of about a millisecond |
| Large | 1 | Commands that touch over 4,000 rows or 512 KiB |
| Long | 1 | Other scripts. Below `--memory-mb 512` it takes turns with Large |

The [sweep](storage.md#the-sweep) uses light workers too: one job searches for garbage, and another latches those rows and removes it (`replica/sweepsteps.go`). A step waits for the claim in force, and then goes before the next.

## The agreed time

Every frame carries its sender's wall clock. A node's agreed time runs on by the raw monotonic clock, and only a majority of its cell moves it
(`cluster/clock.go`): up to a time that a majority has reached, or down to one that a majority has not passed. Readings count for 5 s.

A machine that does not answer may be on the far side of a partition, so it still counts (`roster/forget.go`). It stops only on a sign that this side is the cell:

| Sign | Effect |
|---|---|
| Most of the table answers, or the machine said that it would leave | One that is `gone` is forgotten after ten minutes of silence |
| The planner says that every shard has a leader and a majority that answer it | The same, and any machine so long silent has no say. For a node that has heard no majority since it started, a minute is enough, or being `gone` |

Without a sign a node keeps up to 512 gone machines. It stores its table at once when the majority grows, so a restart does not count the cell as it was.

A node of a large or idle cell hears few others. When the median of those few is 50 ms from its time, it pings the rest, at 10 pings a second on
average at most (`node/census.go`). After a start, until it has heard a majority, it runs on from the latest time in its own log or from any peer.

Its own wall clock stands if it is at most 50 ms ahead. Late frames drag readings back, so for up to ten minutes the time does not fall below its last
good value plus the time since, unless the node's wall clock does too. A time that was reached by a jump is not held so for expiry, or on a gateway. A gateway expires nothing, and goes by the median of the nodes heard lately.

Deadlines of requests and notices go by that time. Keys expire by it too, but only up to a *ceiling* (`cluster/ceiling.go`): a time that runs on by the raw clock, suspends included, and creeps at 500 ppm
toward one second above the agreed time. A raw clock can miss time but gains none, so a node that is held back asks its cell, and takes the highest ceiling. So does one that starts. Only if most of the
cell knows none is it set by the clocks, and otherwise only by `spotkv trust-clocks`. While the clocks are over a second below where it puts them, lifetimes start by it, and writes' deadlines go by it.

That is a lower bound, and it ends lifetimes. They start by an upper one: the latest of that time, the gateway's agreed time when it sent the write,
and the time that the gateway's and the leader's wall clocks have both reached.

## An evacuation

1. `cloud` sees the notice, and the node tells its cell (`server/notices.go`, `node/health.go`, `roster`).
2. Each of its leaders transfers leadership: it asks a fit follower, holds writes until that follower has them all, and tells it to campaign.
   They take turns, spread over the time to spare (`replica/transfer.go`, [notices](notices.md#what-a-node-does)).
3. Meanwhile the planner works out what each shard lacks (`planner/assess.go`), and whether its [standby](replication.md#standbys) can make that up (`planner/next.go`).
   Each order goes to the shard's leader, which carries it out in `Host.Obey` (`replica/reconfigure.go`).

**With a standby,** no rows move against the deadline.

4. The planner orders it promoted, and spreads a wave's promotions over 3.5 s, or [longer in a slow cell](placement.md#pace) (`planner/pace.go`).
5. The leader swaps it in for the doomed voter by joint consensus (`CallUp` in `membership/standby.go`). If it is that voter itself, it first hands over. One that is behind becomes an ordinary learner, and goes on as in step 6 below.
6. The leader leaves the joint configuration and removes the old replica, as in step 7 below.
7. Later the planner orders a new standby, best on the machine that replaces the lost one (`planner/next.go`). It is filled as any learner is, but with no deadline, and stays a learner.

**Without one,** or for a shard's second doomed voter, a copy is made.

4. The planner serves the shards with the fewest safe copies first (`planner/queue.go`), and picks a destination (`planner/destination.go`, [placement](placement.md)).
5. The leader adds the destination as a learner.
6. The learner goes through the stages of a move (`replica/move`):
   - **Fetching.** The leader tells it to fetch a snapshot (`replica/snapshots.go`). It pulls one from any replica, its own zone first (`node/fetch.go`, over `snapshot`), at the
     rate that the planner sets (`planner/pace.go`) and the node's `scheduler` keeps to ([snapshots](snapshots.md)). Then it installs it (`replica/install.go`).
   - **Admitting.** The new replica is blank, so it counts for nothing until the others commit an entry that [admits](replication.md#admission) it (`replica/admission.go`).
   - **Replaying.** It takes the log written since the snapshot, which every replica has kept for it (`replica/catchup.go`). Near the end of that log it is **settled**.
7. The leader swaps the settled learner in by joint consensus, and removes the old replica (`review` in `replica/reconfigure.go`, which asks `membership/next.go`).
   The old rows are deleted within seconds, unless the shard cannot save writes without them (`replica/removal.go`).

The planner only starts these and sets the rate: any leader finishes them from the configuration alone. When a deadline is 3 s away, the leader acts unasked (`membership/next.go`).
It promotes a standby that is still there. If the shard would even so have fewer than three voters, it parks it: the survivors become the only voters (`replica/parking.go`).

## Silent death

Raft is never ticked, so a quiet shard sends nothing. Machines watch each other instead, once for all their shards ([failure detection](failure-detection.md)).

1. A node probes its two neighbours every 400 ms, and any machine that keeps a request waiting (`roster/detector.go`).
2. If the answer is overdue while other machines are prompt (`roster/rollcall.go`), the cell is told, and every node checks for itself (`roster/alarm.go`).
3. After the suspicion timeout, 150 ms in a cell that is well, the machine is *silent*.
4. The followers of its shards campaign (`replica/election.go`): at once where a request waits, and otherwise in turns (`replica/recovery.go`).
5. After 1.5 s the planner has standbys promoted, and each replaced voter becomes its shard's standby, in case the machine returns.
   A shard without one gets a new copy [a few seconds later](placement.md#when-a-replica-is-replaced).

A gateway has a timeout of its own, from 80 to 600 ms (`router/delays.go`), and about halfway through it asks a voter to check.

## Restarts

A saved write is in the synced logs of three voters, or in their checkpoints. At a start `store/recover.go` reads those back, and `Host.Open` (`replica/install.go`) rebuilds each replica.
But the disk may be an old one, or have a twin, so each starts doubtful and counts for nothing (`replica/doubt.go`). That ends in one of two ways:

- The node proves that its disk is current (`node/restart.go`), and its replicas count at once (`replica/resume.go`).
- A leader commits an entry that admits the replica and fences its earlier self (`replica/admission.go`). The replica then has all of that leader's log.
  If too few count to elect a leader, as after a power loss everywhere, doubtful voters elect one, but only in numbers that include a good disk (`replica/ballot.go`).

Either way a voter that counts has forgotten no saved write, and every majority has one of those that synced it. [Replication](replication.md#why-a-saved-write-survives-a-restart) has the whole argument.

## Planner and atlas

Each node takes for planner the first on-demand machine of its cell that answers, or else any fit one, and reports changes to
it (`node/report.go`). From format 5 on, a node that has restarted comes after the other fit ones for 20 s, since it may keep crashing. A new planner learns everything from one round of reports. Orders name the configuration that they expect, so a stale or second
planner can waste work but do no harm.

A node to which its planner is silent probes it through a third machine. If that works it keeps its planner, reports and orders go that way,
and the planner counts the node as answering (`node/relay.go`). A machine that hears no more than half of its cell takes no part in that.

The atlas has a row for each cell: all its machines' addresses, and their count by pool. Gateways and operators find cells by it, and
new machines are dealt to cells by it. A cell's planner writes its row, and the later row wins. Every 2 s each node compares atlases with its
planner, and each planner with a machine of every other cell and with a seed (`node/atlas.go`). Every node keeps the atlas on disk. So any live
node leads to every cell that has a machine left from its last row, which is at most half a minute old.

Only `spotkv init` and `spotkv recover` make shards. A newcomer that reaches nobody in its cell waits there, unready. Until it hears from a
shard it drops no machine from the row, so the cell joins up again when any of them answers.

A node is its id, and an address is only where to dial. A connection is the way to a node once that node has spoken on it (`transport/routes.go`).
A node that gets another's frame acts on none of it, and answers with its own record (`node/misdirected.go`).

Each machine gossips the range of formats that it works in, and each row has its cell's lowest. When every cell reads a format, each
cell requires it; when every cell requires it, `Node.Format` rises, and only then may a leader write what is new in it (`cluster/format.go`).

Gateways learn [routes](routes.md) to shards from the nodes' replies and, slowly, from each cell's planner. Any node tells them what has changed in its machines (`roster/digest.go`).
