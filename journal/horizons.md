# Horizons: destinations are ranked, and not barred

## The problem

Three checks on real processes lost data or majorities beside machines that could have kept them.

| Check | At release 0.7 |
|---|---|
| `hinted_machines_take_nothing` | All 48 shards were lost beside 12 empty machines with a rebalance hint |
| `distant_notice` | A machine with seven days of notice was emptied within 12 s, and took nothing when the other five went |
| `triage_ignores_late_deadline` | 5 to 7 of 72 shards were parked, while the links copied shards that had 90 s more |

The cause was one: the planner knew only "staying" and "not staying". A machine of the second kind took nothing, and all of a shard's copies on such machines counted as lost at the first of their deadlines.

## The mechanism

Each machine has a *horizon*, the time until which it can keep a copy (`cluster/health.go`): past, its deadline, "someday" if it is being drained, or never. A shard's copies' horizons say when it is down to two copies, and when to none.

- **Triage** (`wire.UrgencyOf`). Shards with no safe copy go first, by the end of their last one. Then come those with one or two, by the end of their third. The planner, the leader and both ends of a snapshot use the same function.
- **Destinations** (`planner/destination.go`). Every machine that answers is a candidate. A leaving one fits if its copy would be among the three that last longest. The order is: the latest horizon, the least sacrifice of [spare copies](spare-copies.md), then spot, on-demand, a pool under a wave, a hint.
  Before all that, it avoids the pool of a voter that outlasts its majority, since it would have to replace that one. One siege of 1,200 parked a shard for want of that.
  A rescue waits for a better machine only while that pool's links would be done in half the time that is left.
- **Promotion** (`membership.promote`). A learner on a leaving machine takes the place of a voter that it outlasts. Before, it was promoted only once the shard had parked, and a shard whose five voters all go never parks.
  Any learner for a departing voter replaces the one that goes first, whichever it was ordered for. The simulation's bound found that: notices of 120 s and 30 s came in one instant, the planner heard the later first, and a finished copy sat unused while its shard parked.
- **A distant notice is a hint** (`node/lead.go`) until ten minutes before its deadline, plus the time to copy the machine's data at an eighth of a link.

## Options

| Option | Outcome |
|---|---|
| Only drop the condition that bars hints | The stress test's remedy. It mends the first check, but puts hinted machines level with sound ones, and helps no machine with a later notice |
| Rank doomed machines, and go on emptying any machine with a notice at once | Not enough. A machine that was emptied a week early has to be filled again in 30 s, through one link |
| Let every reader of `Doomed()` compare the deadline with the time | Not built. It has some 20 readers in five packages, and release 0.7 would go on emptying the machine. The owner's withholding the deadline changes none of them |
| Earliest deadline first for all shards | Rejected on paper. A parked shard's moment is past, so in an overload the parked would starve a shard that is about to lose its last copy |
| Copy to any later deadline | A shutdown by a loop of signals would shuffle all data for seconds of gain. A copy must win 5 s (`TestAShutdownMovesNothing`) |

## What each part gains

These are from the planner's model, one run each. It has the fleet of the triage check: three pools get 30 s, a fourth 120 s, and links carry 2 Mbit/s. The figures are shard-seconds parked in the first 40 s.

| Replica | Release 0.7 | All but the new order of triage | All |
|---|--:|--:|--:|
| 1.0 MB | 115 | 0 | 0 |
| 1.1 MB | | 17 | 0 |
| 1.25 MB | | 44 | 3 |
| 1.3 MB | 147 | | 28 |
| 2.0 MB | 295 | | 153 |

**A wrong guess:** that the order of triage was the whole of that bug. Most of the gain comes from using more links: on-demand machines were idle as long as any spot machine had room, however late it would be.
With that rule alone taken out, `TestARescueDoesNotWaitForLinksThatWouldBeLate` parks for 42 shard-seconds, against none.

In the simulation's sieges, about 40% of seeds parked or lost a shard needlessly before. With horizons 14 of 200 did, all on tight disks, and with spare copies too none of 150.

## Copies that take a third of the notice

Three sieges of 1,200 still parked a shard that the bound could keep, all on links where one copy takes 9.5 s of a notice of 30. In one, a copy on a machine that left later was dropped just before it was done, since one that stays had been ordered. Such copies are now judged before those that stay.
In the one other that was traced, three rescues queued at one machine, because a window counts only copies that are as urgent.

For that, a trial ranked machines first by how long their queued rescues need, once that passed half of the time left. All three seeds passed with that and a like fix of the first. In the model it was worse: over seven sizes of 16 to 48 shards and 12 seeds each, 1,347 shard-seconds were parked against 865.
On six sizes of 12 to 72 shards it had looked better, by 1,459 against 1,590. It was not kept, and that case is [open](bugs/rescues-queue-at-one-machine.md).

## Costs and limits

- Four of the model's tests took 26 s of processor time against 21, in one run each on a busy machine: a rank is longer, and there are more candidates.
- A machine that is being drained may get a rescue, and so be empty later than it would have been.
- A machine with a distant notice leads nothing and gets no new standby until it goes.
- A date that a cloud names without its own time is never taken for distant, since clocks that are behind would make two minutes look like that. Such a machine is emptied at once, and still takes rescues. So is one whose near notice is replaced by a distant one.
