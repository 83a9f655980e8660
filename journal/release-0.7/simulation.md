# The deterministic simulation

`cmd/detsim` runs the production node, planner, router and command code in one thread, with a fake clock, network
and disks. A seed picks the fleet, the traffic and the faults, and replays exactly.

```
go test ./internal/lab/detsim              # 30 seeds, and one of each directed test
go test ./internal/lab/detsim -all-seeds   # as in CI: 300 seeds or more, which must reach every hazard below
go test ./test/mutants -plant -v           # planted bugs, each of which must be caught
go run ./cmd/detsim -seeds 100000          # on all cores; or -for 30m, and -from S for other seeds
go run ./cmd/detsim -seed 17               # one seed; a failure prints every machine and replica
go run ./cmd/detsim -seed 17 -trace -messages -shard 2 -since 12s
```

A sweep prints how often each fault and state was reached, and groups failures by check, the shortest seeds first.
A seed means the same run only for the same source code. `-promises` leaves out the checks marked *inner* below, and
`-until TEXT` ends a sweep once a check with that text in its name has failed.

| Flag with `-trace` | Effect |
|---|---|
| none | Faults (`==`), client calls, log lines, configurations, and each change of a replica's role or term |
| `-messages` | Also each message, when it is received or lost |
| `-chatter` | With `-messages`, also pings, empty reports and map queries |
| `-shard 2` | Only that shard; `-shard -` is what concerns no shard |
| `-node m4`, `-node g0` | Only that machine or gateway |
| `-since 12s` | Nothing before that simulated time |

## What a seed picks

The fleet has 6 to 23 machines in 5 to 7 spot pools, up to five of them on-demand, with 1 to 6 shards in one to three
cells. Three seeds in four begin with standbys on, which need a sixth pool. Checkpoints come after as little as 256 bytes, so logs are cut and snapshots are needed. Clients on two gateways
send `GET`, `SET` (plain, `IFEQ`, `PXAT`), `DEL`, `INCRBY`, `HSET`, `HDEL`, `HMGET` and commands on sets, sorted sets and lists, some writes in a
transaction between two reads. One client in three gives its writes up after a random timeout of up to a second.
Reads also go straight to machines that do not lead, and are judged like any other.

Four more clients use two to four keys at once, mostly of different shards, through the production coordinator (`crosstraffic.go`). They start together, so that they meet each other's locks.
They send pipelines, `MULTI` with or without `WATCH`, scripts, and commands such as `MSET`, `MSETNX`, `MGET`, `DEL`, `RENAME`, `COPY` and `LMOVE`, on strings, some of which expire, and on lists, in two databases.
One of them often closes its connection before the replies come. They move on to new keys after 50 calls, or sooner if many outcomes are unknown, so that the check can try every order.

| Profile | Share | Faults | Also required |
|---|---|---|---|
| steady | 1 in 16 | One pool reclaimed after 30 s of notice | No client error, and no call over 2 s |
| waves | 2 in 16 | One to four pools reclaimed after 10 to 20 s, often with repairs that outlast the notice | No shard loses its majority |
| scripted | 4 in 16 | Three stories: exact series of faults, each on a healthy cluster (`stories.go`) | No shard loses its majority, but in the story that rolls back its last copy; where a story leaves a majority connected, it serves within 2 or 4 s |
| mixed | 8 in 16 | A random subset of those below | |
| beyond | 1 in 16 | As mixed, and then three or four voters of a shard are lost at once | Recovery rebuilds it, and is right about saved writes. It may then lose its only voter, or heal and lose every replica: the next recovery finds all that survivors held, and the shard heals |

| Part | Faults |
|---|---|
| Power | One machine, all machines, the planner, all on-demand machines, a gateway. Unsynced records are lost from some point on, and a checkpoint or install may be caught at any stage |
| Process | Killed, with its mark left in the machine's memory. Stopped gracefully, with or without a reboot, and imaged then. A twin on any image, beside the original or while that is frozen |
| Disk | Slow, hung, small enough for writes to fill, filled by another program, out of inodes, empty, an old image from the same run, a log cut short, damage that the store reports (the node starts again as a new one), bad blocks in up to three replicas of a shard |
| Network | Partitions and single links, both ways or one; frames lost, up to 8 s late, reordered or repeated |
| Links | A value of 1 MiB over links of 1.6 to 16 MB/s, in the transport's own pieces: it must cross each link once, make no machine look dead and keep no other shard waiting for 1 s. Random cuts among a gateway, the voters and the planner: no call may fail while the gateway can reach a voter that can reach a majority (`linkstories.go`) |
| Slowness | A machine, a zone or all: packets 40 ms late, 5% of them resent, 5% of a processor, or a disk that pauses. One slow leader must lose its leaders and not flap, and none may be singled out when all are slow |
| Time | Skew of 100 ms, jumps of up to two days: back, or ahead on any minority of a cell; pauses of up to 10 s with or without the monotonic clock |
| Cloud | Silent losses, waves, hints, drains; notices that are short, repeated, withdrawn or outlived; late replacements |
| Addresses | Some machines, or all, restart at each other's addresses. All on-demand machines of several cells are lost, and their replacements are given one live node of any cell: every cell must be whole within 30 s, and new gateways must reach every key (`cells.go`) |
| Aimed | A crash, loss, cut or pause just as a configuration changes, a snapshot is sent, or a replica is installed or deleted, at those who take part |
| Transactions | A gateway killed, frozen or cut from a participant, and that one's leader restarted, cut off or frozen, just after a call across keys. A gateway stopped at any point of several transactions (`locks.go`). Requests, replies, errands or a leader's appends held back from the moment of one step (`decisions.go`). Six connections of one gateway on the same keys, so that their pipelines merge (`convoys.go`). A backup amid transfers (`backups.go`) |
| Planner | Random orders, as from a stale or second planner, also to add a standby or promote it |
| Standbys | All of the above, with a liking for their machines. Turned off and on. Lost during their promotion, called up while behind, and outrun by writers, which must not wait (`standbys.go`) |

A mixed seed holds back any fault that would leave a shard unable to elect under a configuration in force, and has
one old or damaged disk at a time. That includes a configuration that a leader has just chosen.
So only a seed of the last profile may need a recovery, and any other that does fails.

## What is checked

| When | Check |
|---|---|
| Each acknowledged write | Its entry has been synced by voters in three pools, going by the machines' true pools |
| Each applied entry (*inner*) | Replicas agree on its term, and on rows and configuration at its index |
| Each configuration | No half has two voters of one true pool |
| Each restart (*inner*) | Every replica doubts its disk, unless its machine has kept a mark and the disk truly has every batch that the last process relied on |
| Each vote and election (*inner*) | One vote and one leader a term. The votes sent make a majority even if one restarted voter has forgotten its promises |
| After the faults | Within 120 s every shard has five admitted voters, the planners say so, and no stray replica remains. No machine installs a shard more than 8 times |
| At the end | Every key can be read and written, and its history is linearizable by the model of strings, counters, hashes, sets, sorted sets and lists. A `NOTAPPLIED` write never shows, one that is `UNKNOWN` or given up never lands after its gateway's next write or read of the key, and expiry is neither early by the true time nor undone. In the steady and waves profiles, and under overload, it is not late either |
| At the end, across keys | Each group of keys has a strictly serializable history (`check/serial.go`), in which a pipeline's commands keep their order, `EXEC` fails exactly if a watched key has changed, and the rules for `NOTAPPLIED` and `UNKNOWN` hold as above. Within 30 s no replica has a lock or a commit record |
| When a gateway stops in a healthy cluster | Within 1 s its locks are gone, and the other gateway has read all their keys |
| After a backup | The accounts in it sum to what they did |
| Once idle | Within 150 s every shard whose cell has a spot pool to spare, with a machine under twice the mean, has an admitted standby there, with its leader's index and rows, and the planners count them rightly. If they are off, none has |
| While writers make garbage | For each type and several databases, with keys or fields that expire and collections that are replaced or trimmed, no replica stores over a few times what is live, and no writer is held up (`garbage.go`) |
| Last | Every key is deleted, and within a minute no replica has a row left |
| Idle | In some 2 s, each node audits one replica at most, and replicas send nothing else |
| Always | A seed takes at most 5 million events and 3 million messages, so a storm fails it |

The store, the transport, `SCAN` and the gateway's protocol handling are outside the simulation.
A request is never repeated by the network, only by its gateway, as over TCP.

## A busy cell

A seed's machines are infinitely fast, so no reaction to lateness can cause more of it. A *storm* is played in a cell whose machines
share processors and network queues of finite speed. Its open-loop traffic is never taken away.

```
go run ./cmd/detsim -storm loss -seed 1      # each second's traffic and messages by kind, in about 20 s of one core
go run ./cmd/detsim -storm all -seeds 10     # a line for each
```

The tables are those of `sim seconds`, with `-kinds` and `-frames`. `-kinds queue` shows how busy the queues were, and what they dropped.

| Part | Model |
|---|---|
| The cell | 48 spot and 5 on-demand nodes, 2,400 shards and 64 gateways on 4 boxes of 2 processors, at 3,600 operations a second. With `-full`: 125 spot nodes, 12,500 shards and 256 gateways on 16 boxes, at 41,250, which takes minutes and 12 GB |
| Processors | A step costs 25 µs, a frame 40 to send and 25 to receive, and a message 5 at each end. Processes take turns of 2 ms |
| Queues | All of a box's packets pass one queue, which drops what would wait over 100 ms. The calm takes three fifths of it, or with `-full` three quarters |
| Connections | A dropped packet holds up its connection for 200 ms, doubling. After 2 s its frames are lost. A new connection takes six packets |

| Storm | Trouble | Calm again within | Longest stall |
|---|---|--:|--:|
| `loss` | A quarter of the nodes vanish | 1 s | 1 s |
| `two-losses` | Another pool does, 3 s later | 5 s to a median under 30 ms, and 10 more for its repairs | 2 s |
| `notice` | A quarter of the nodes get 30 s of notice | 2 s to a median under 30 ms, and 6 more for the promotions | 250 ms |
| `pause` | A box freezes for 2 s | 5 s | 4 s |
| `restart` | Every gateway restarts | 5 s | 2 s |
| `burst` | Three times the rate, for 4 s | 2 s | 2 s |

In each, the last two seconds may have 1.3 times the calm's frames. No request may fail but by a refusal, unless its shard's majority froze, or its gateway
froze while holding it as a write. During the burst the cell must serve 1.3 times
the calm's rate, at no more than 1.15 times its frames an operation, refuse the rest within a second, and take no live machine for dead.
Only in its first second, when queues overflow, may a quarter as many verdicts as there are gateways be false.
The traffic increments and reads counters, and each answer must lie between the increments acknowledged and those not refused. The inner checks are left out.
Snapshots take no share of the queues, and the transport's datagrams and its pauses between dials are not simulated.

## Known hazards

These are ways in which other replicated stores have failed. A sweep counts each situation when it truly arises
(`hazards.go`), and `TestSeeds` with `-all-seeds` fails if one never does. Names in the last column are stories, or tests in `internal/driver/store`.

| # | Failure | Situation that is counted | Aimed at by |
|---|---|---|---|
| 1 | Late replies confirm a new read | A deposed leader gets a late confirmation | `wakeDeposedLeader` |
| 2 | A new leader reads at an old commit index | A read reaches a leader that has committed nothing yet | `readAtFreshLeader` |
| 3 | A late leadership transfer defeats a read | An order to take over arrives after it was called off | `delayTransfer` |
| 4 | A read finds a half-installed range | A read arrives during an install | Direct reads; `TestRealFilesMatchTheModel` |
| 5 | A read or snapshot sees a deleted replica | A read arrives during a deletion; a snapshot outlives the replica that it is read from | Direct reads; `TestSnapshotOutlivesItsShard` |
| 6 | Old configurations elect a second leader | A replica campaigns two configurations behind | Cuts and crashes at each change; `returnRemovedMember` |
| 7 | Survivors never learn that a change committed | A leader dies before a voter learns of a new configuration | Power loss on one or three members at each change |
| 8 | Removed members revive | A removed member campaigns | `returnRemovedMember` |
| 9 | A cut-off leader changes its members | A deposed leader is ordered to change its members | `wakeDeposedLeader` |
| 10 | Removal, partition and crash lose writes | A member is removed amid a partition and a crash | The mixed profile |
| 11 | A wiped voter elects a stale candidate | A voter forgets a write whose other holders are cut off | `forgetWrite`, with an empty or an old disk |
| 12 | Unsynced or damaged data loses writes | Unsynced records lost; damaged log; damaged store | Power loss everywhere; `TestHarmToAnyFile` |
| 13 | A vote is forgotten | A replica that has voted is asked again in that term | `restartBetweenRivals` |
| 14 | Rows and applied index part ways | Power fails during a checkpoint | The mixed profile; `TestPowerLossAtEveryFileOperation` |
| 15 | A gap between state and log | Power fails just after a checkpoint, or an install | `cutPowerInMove`; `TestPowerLossAtEveryFileOperation` |
| 16 | A half-deleted replica stops the next start | A replica is removed before its install ends; power fails during an install, or a deletion | `cutPowerInMove`; `TestPowerLossAtEveryFileOperation` |
| 17 | A conflicting log survives a snapshot | A snapshot replaces a divergent log | `divergeLog`; the bound on installs |
| 18 | A leadership transfer outlives its term | A leader deposed during a transfer leads again | `deposeInTransfer` |
| 19 | Messages handled concurrently | A partition heals with calls in flight | A node has one thread. The simulation cannot show a data race in its driver |
| 20 | Leadership goes to a lagging replica | A leader gets a notice while successors lag | `noticeWithLaggards` |
| 21 | The log is cut under a snapshot, or pinned | A snapshot outlasts two checkpoints | Slow and cut snapshots; `moveBusy`, whose writers outrun a thin link; `floodWithLargeWrites`, which reaches the limits on memory. Every seed ends with empty queues and spools |
| 22 | The only electable follower sleeps | An idle shard loses its leader with a follower behind | `failIdleLeader` |
| 23 | A leader is demoted while followers sleep | An idle shard is evacuated | `evacuateIdle` |
| 24 | A leader is stuck in a sync | A leader's disk hangs | `hangLeaderDisk` |
| 25 | A retry applies twice | An acknowledged write is sent again to another leader | `retryElsewhere` |

Other stories are spotkv's own: three in which an old disk takes itself for the only voter (`parking.go`), every clock going back after an
expiry, four that upset the agreed time (`expiry.go`), the silent loss of a pool and one more machine, a partition of up to 12 minutes, and a lasting cut around one member.
Eleven more are about twins, several old disks, restarts that must need no operator, and parking (`voices.go`). `TestOneVoice` also plays each of those directly.
Directed tests under `inBothModes` run with standbys and without.

## Planted bugs

`test/mutants` builds the simulation with one bug at a time, through `go build -overlay`, and runs it with `-promises`.
The named check must fail within 1,000 seeds; a panic or any other check does not count. Some bugs in transactions name a directed test in place of the seeds. Without `-plant` the test only
makes sure that each replacement still fits the code.

Bugs that need one exact moment, such as each rule of [a quorum read](replication.md#reads), are listed in `stories_test.go` instead. Each names the
[scripted story](../../internal/core/replica/testdata/README.md) or direct test that must catch it, and the wrong line that it must print.

| Bug | Caught by |
|---|---|
| No admission at the gateway; hedges, resends or verdicts by a fixed time; unpaced orders to drop learners (`storms_test.go`) | A [busy cell](#a-busy-cell), each in one seed of one storm |
| Acknowledging before sync | Synced in three pools |
| Acknowledging on two pools | Synced in three pools |
| A standby that acknowledges for a voter | Synced in three pools |
| A standby that is promoted before it has caught up | The shard must serve, in `promoteLaggard` |
| A standby that is never rebuilt | Every shard has one |
| Two voters in one pool | One voter a pool |
| Reading without confirming leadership | Linearizability |
| A cell known only by its on-demand machines | Every cell is whole |
| No deduplication | Linearizability |
| A request that takes the session of the node that passed it on | Linearizability |
| An old disk that votes | Linearizability |
| A lone voter that elects itself after a restart | Linearizability |
| No fence; one that waits for its entry to be applied; no wait for the fifth voter; no veto; witnesses that forget; a mark for any disk of its run; a stop record granted twice | Linearizability, or replicas that differ, each in its own story of `TestOneVoice` |
| An admission that cannot commit; never resuming; no tie-breaker | The shard must serve, each in its own story |
| A set that keeps the member it popped; a sorted set that forgets the score it adds to; a list that pushes before its last element | Linearizability |
| Locking: a write, a read, a worker or a poll that overlooks a lock; none on an absent key, or in a shard that is only read; locks that a snapshot forgets; a read with no second round | Strict serializability |
| Waiting for an older transaction while holding locks | No error or stall, in `TestContentionStarvesNobody` |
| Deciding: after an abort, or for a caller or a convoy's member that has left; a release or `NOTAPPLIED` after a decision that got no answer; a batch that runs backwards | Strict serializability |
| Settling: a participant that releases by its own clock; *release* from a home that may still decide; commits from a record that is not saved; no horizon; a commit record that is forgotten early | Strict serializability |
| A new leader that settles nothing; a patience of over a second | No transaction stays open; no lock outlives its gateway |
| A backup of each shard as it is now, with steps that carry no cut, or without what is prepared | The sum of the accounts, in `TestBackupHasWholeTransactions` |
| A sweep that keeps to its own pace | Stored bytes stay bounded |
| A new leader that overlooks the queue of deleted collections | A story |
| Answering nil before the expiry is in the log | Linearizability |
| Starting a lifetime by the leader's readings alone | Linearizability: early expiry |
| A time from the few clocks that were heard | Linearizability: early expiry |
| Holding the time by a clock that a daemon slews | An early time, in `TestAgreedTimeIsNeitherEarlyNorLate` |
| Keeping a script whose key has expired | A story |
| A time that falls back when frames are late | Linearizability: late expiry |
| Deleting the copies that a recovery did not choose, on a peer's word or the planner's | The next recovery finds what survivors held |
| Numbering a recovery below an earlier one | Healing after a second recovery |
