# Placement and evacuation

Each cell has one planner (`internal/core/planner`), which decides where replicas and leaders belong. It only advises: a
shard's leader ignores an order unless it names the current configuration. It keeps nothing on disk, so any node can
take over and learn the cell from the leaders' reports. There is nothing to configure but each node's `--pool`,
`--zone`, `--family`, `--on-demand`, `--link-mbit` and `--capacity-mb`, and whether to keep [standbys](#standbys). A link of unknown rate counts as 1 Gbit/s.

## A shard's next step

`next.go` names one step for each shard, and its class. One queue releases all steps, in this order:

| Class | The step |
|---|---|
| Rescue | A promotion or a repair for a shard that is down to three live copies, or whose deadlines would take its majority. Also a promotion with under 7 s left |
| Promotion | The [standby](#standbys) takes the place of a voter that [is to be replaced](#when-a-replica-is-replaced) |
| Repair | A copy takes it, or relieves a [full machine](storage.md#a-full-machine) |
| Leadership | The leader moves to a cooler machine |
| Mending | A voter leaves a zone that has three, an on-demand machine, or one that is over 92% full |
| Rebuild | A standby is built or dropped |
| Refining | A move for any other gain in [spread](#spread) |
| Levelling | A move between machines that differ by more than 5% and a replica |

Within a class, the fewest safe copies go first, counting those under way, and then the earliest deadline. Deadlines count in steps of 2 s, so that a pool's machines are emptied together.

Each machine has one window: two to eight copies, by what its link takes in 4 s. Less urgent copies do not count against it. A routine copy also takes a place at its source, if that is the only one in the zone.
A step whose window is closed is passed, but no later class gets its pool meanwhile. Moves wait until 3 s after the cell's last repair, and refining and levelling for every earlier class.
A machine that refuses a copy is left alone for half a second, doubling up to 16 s. An order is decided again after 300 ms.

## Spread

A shard has one voter in a pool, always. A second copy is there only during a move within the pool, which swaps the two in one step. Beyond that it has, the more important first:

1. at most two voters in a zone, and then in a family,
2. at most two of all six copies in a zone, and then in a family, so that no promotion can break the first rule.

At rest no single move or swap would improve that. No machine takes more than twice the cell's mean bytes for its sake, so zones or families of very unequal size leave pools
unequally full; machines within a pool stay level.

## Where a copy goes

Earlier rules outrank later ones.

1. Only to a machine that answers, has room for it and for those already on their way, and has no notice or hint. A move fills no disk beyond 85%, or 92% if it frees an on-demand machine.
2. To a spot machine. A repair may then use an on-demand machine, and then a pool under a wave.
3. To the best [zone](#zones), then to a pool that is not thinning, and then to the best spread. A repair gives up the last if those pools' links would need over 10 s.
4. With other shards that have the same machines, so that the cell uses few distinct copysets.
5. A repair goes to the machine that would have it soonest, leaning to those that hold less. Any other copy goes to about the lightest.

A pool is **thinning** while two of its machines in the cell have a notice, or were lost in the last minute. It is **under a wave** if
two of those had replicas to give up at the same time. A drained machine counts for neither, so shrinking a fleet leaves the on-demand machines empty.

### Zones

| A repair could only, or sooner, put a third voter in a zone | It does so |
|---|---|
| The shard has fewer than three safe copies | at once |
| A member is doomed | if the other zones' links would miss [the time when repairs are due](#pace), or need over half of the time left |
| For the fourth copy | if no spot machine elsewhere can take it |
| For the fifth copy | the same. While one could whose whole zone went silent, it first waits two minutes |

## When a replica is replaced

A machine is **absent** while it is silent, or its disk is hung or has no space at all.

| Its machine | Replaced |
|---|---|
| has a notice, is draining or is fenced | at once |
| is absent | after 1.5 s by the standby, with which it changes places. By a copy after 5 s, or 1.5 s if the shard is down to three. At once if it is silent past its deadline |
| is [slow](slow-machines.md) | after a minute |
| answers, but the replica stays behind | after 2 minutes, plus 100 times what its link needs for one snapshot |
| came back under another pool's name | at once |
| has a rebalance hint | never, but it [sheds its leaders](notices.md#what-a-node-does) and gets no replicas |

While a copy is made, the old replica votes. If its machine recovers first, a move to an on-demand machine, or one that would
crowd a zone or a family, is called off. A parked shard gets a learner for each voter that it lacks, and
keeps its doomed copies as sources until three voters are safe.

## Standbys

A shard's standby is its first answer to the loss of a voter. [Replication](replication.md#standbys) says why that is safe.

**Promotion.** A standby that is still being built finishes as a repair. If a promotion would worsen the voters' spread, and the shard lacks only that voter, it is copied instead, or waits for its zone,
as the rules above allow. A wave's promotions go in batches of about 8 for each leader.

**Rebuilding.** A standby goes to a spot machine in a sixth pool, as a routine copy with no deadline. Each shard that lacks one is in the queue, or `spotkv status` says what it waits for:

| The shard | Is in the queue |
|---|---|
| Lost a machine | Once that is replaced, so that a byte moves only once. At the latest after twice the time that a machine takes to fill, or ten minutes. Later losses do not renew its wait. If an absent machine returns meanwhile, its standbys need just the log |
| Had one that was refused, outrun by its writers or short of disk | After a minute |
| Has no machine that can take one | Once a spot machine in a sixth pool would stay within 75% of its space, and under twice the cell's mean. In a thinning pool, only a new one counts |

A standby is dropped when its machine is leaving or over 85% full, when a repair needs its pool, and when standbys are turned off.
Both shares of a disk count room for the cell's largest shard, so no voter lacks room for a standby's sake.

At rest, a standby changes places with a voter if that frees an on-demand or nearly full machine, mends the spread, or levels the machines' voters. No byte moves, so that is tried before a move.

## Pace

The planner finds the lowest steady rate at which the cell's repairs end in time, and tells each destination its part five times a second.

| The lost machine had | Repairs are due |
|---|---|
| A notice | 2 s before two thirds of it have passed |
| None | In 10 s, or later if that would take over half of the links. Repairs that fall behind go up to twice as fast. A node gives the same 10 s to snapshots for voters that have lagged |

The queue releases steps at the highest of these rates. A rescue keeps to none.

| For | Rate |
|---|---|
| Repairs | A quarter faster than their bytes need |
| Promotions | All that are due in 3.5 s. While round trips in the cell exceed 5 ms, in up to 6 s, or with a notice up to 14 s and within two thirds of it. After a notice they gather pace over 0.8 s |
| Anything | Two a second for each machine. While round trips exceed 5 ms, down to a quarter of that |

At most 1.25 orders for each machine are under way, so a cell that is slow to finish them is slow to get more.

## Leaders

Leaders are balanced by load, or by count in an idle cell. A machine sheds them above 1.15 times the mean and draws them
below 0.75 times, with a margin for noise, and a cell moves five a second at most. The planner gives none to a machine in its first 30 s or in a pool under a wave.
A machine that was silent, slow or ailing gets none for 10 s. That doubles with each relapse, up to ten minutes.

## Cells

`spotkv init` deals every pool evenly over the cells, and refuses if a cell would have fewer than five pools.
A machine that joins later draws its cell by how far each is short of its pool, of machines, and of five pools. A cell that has not
answered for 10 s counts as empty, so it gets most replacements.
One that has fewer than five pools and lacks the machine's comes first, unless it has just been sent one of that pool. Seeds leave that choice to one planner, for up to 18 s. If a cell has seven or fewer, so that a zone's loss could leave it short, and one machine in that pool, the newcomer waits up to 12 s in case that machine has died.

## Reading the status

A shard is `unavailable` if its leader is silent, has not reported for 1.5 s or is not yet known, or if a majority of its voters are silent.
A planner that lacks the report of a machine that answers, as a new one does, holds the status back for up to 600 ms.
Routine work does not show: a shard stays `healthy` while one sound voter is swapped for another, and for 1 s between
two leaders. In a slow cell the 1.5 s and the 1 s grow by as much as the nodes' suspicion timeout has. A shard with three voters in a zone is `degraded` while a spot machine in another zone could take one. The status lists the 20 worst shards with a reason.

| Reason | What to do |
|---|---|
| no machine in a pool that it lacks can take a replica | Add machines in another pool, or disk space |
| a majority of its voters do not answer | Bring back the machines that it names, or run `spotkv recover --all-silent` |
| too few of its voters can vouch for their disks | It has had no leader for 10 s. The same, if it still has none once the wait that the status counts down has ended |
| no leader has reported it to this planner | After 10 s, the same |
| its fifth copy would be the third in one zone; three of its voters are in one zone | Nothing, unless the zone is gone for good: then add machines in a third |
| its leader has ignored N orders, is not reporting, or cannot save writes yet | If it lasts, read that node's log |
| a voter is silent, ailing, leaving or catching up | Nothing: it recovers, or is [replaced](#when-a-replica-is-replaced) |
| it is being copied, waiting its turn, swapping a voter, about to promote its standby or electing a leader | Nothing |

## Figures

These are of repairs by copying, with no standbys. They come from a model without data: the real planner, stand-in leaders, and snapshots that cost only the two machines'
links, at the planner's pace. Disks and links between zones are left out.

    go test ./internal/core/planner -v                                   # the scenarios; -storms 6000 and -fleets 1000 for more random ones
    go test ./internal/core/planner -run '^$' -bench . -benchtime 1x     # about ten minutes

| 40 machines, 4,000 shards, 20 Mbit/s | |
|---|---|
| A 25% pool at once, with 30 s of notice: time to five copies | 17.9 s |
| The same with two pools' links at a quarter of the rate | 19.8 s |
| One machine, whose own link would need 40 s | 6.6 s |
| Drought, 1,000 shards: most bytes over the pool's mean | 1.03 |
| The same: most load over the mean | 1.34 |

A cell of 128 machines and 12,500 shards of 40 MB loses a 25% pool, and its planner half-way. Five copies then take 1.11 times the least that the links allow, and the planner 15 MB.
