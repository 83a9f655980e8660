# A bound says which losses were needless

## The problem

Four bugs lost or parked shards beside machines that could have kept them: hints barred a rescue, so did a distant notice,
fifth copies took the room, and triage went by the wrong deadline. Over 100,000 seeds had passed. No seed had a scarce link, disk or
destination, and parking was always a right answer, since nothing said when it was needed.

## Options

| Option | Verdict |
|---|---|
| One directed test for each bug | Kept, but it finds no fifth bug |
| Ask the planner whether it had a way | It would share the planner's blind spots |
| An optimal schedule, by flow or search | Not built. It needs foresight of later notices, and a real planner would miss it by any margin |
| One plain schedule, with stated slack | Chosen: `detsim/bound.go` |

The bound takes pools, deadlines, link rates, space and who holds what. It gives each shard the copies that it lacks, the earliest deadline first,
on the links that are free soonest. It is asked every second, for three pools and for one. What it once finds is owed until a new notice could undo it.
Its slack is 8 s and one more copy before each deadline, links at half their rate, disks up to 80%, and 5 s to drop a spare copy.

Every eighth seed is a siege (`siege.go`): shards of 64 KiB, links that need 0.2 to 5 s for one, and one of four scripts.

## What it caught

| Product | Sieges that failed |
|---|---|
| Before the fixes | 110 of 300. Of those without hints or distant notices, 21 of 58 with mixed deadlines and 7 of 61 with tight disks |
| With horizons | 14 of 200, all with tight disks |
| With spare copies giving up their room | 0 of 500 |

Narrower links and more seeds then found four new bugs: a standby that was called up for the wrong voter, [a copy for an earlier replica](bugs/copy-for-an-earlier-replica.md),
[a rescue that was given up for a later copy](bugs/rescue-given-up.md) and, by an older check, [a spare copy that was given up again and again](bugs/spare-copy-given-up-again.md).

## What failed, and wrong guesses

- **Random waves do not find bugs of room or order.** With pools, gaps and rates all drawn freely, tight disks alone failed in 0 of 43 sieges and mixed deadlines in 1 of 11.
  Whole pools leave too little for the bound as well. So one script takes two voters of the weakest shard after repairs have filled the disks, and another sets the link to the narrowest that the bound allows.
- **A time up to which all is owed** was the first form of a duty. Once the last deadline had passed, the bound found nothing hopeless and so owed everything. A duty is now a set of deadlines.
- **Three pools were owed whatever came later.** That called the planner wrong for saving last copies with 120 s left before majorities with 30 s left, in fleets that could not do both.
  Now the bound makes the last copies for all deadlines first. At first it then counted those for the early deadline too, though they came later.
- **The slack was set after seeing failures.** With only the 8 s and half-rate links, 16 of 400 sieges of mixed deadlines failed. Ten went with the fix to the rescue that was given up.
  In the five of the other six that were read, one copy took 9.4 s of a notice of 30, and was third in line on a link or waited for a busy source. The planner does not weigh sources, and a last copy may push in.
  With room for one more copy, 0 of 400 failed. So the check does not say that the planner is as good as it could be when a single copy takes a third of the notice.
- **The first plant of the triage bug seemed to be caught,** by a seed that failed for the standby's bug. With few shards each link has one or two copies, and their order costs less than the slack.
  Planted in the order of the queue alone, it failed 0 of 24 sieges even with 160 shards, since rescues then go to the idle machines that leave later. Planted in the choice of those too, it failed 2 of 100 with 24 to 40 shards,
  and 15 of 24 with 100 shards and three late pools. That siege is a test of its own, `TestMixedDeadlinesAmongManyShards`. The other three plants are caught by ordinary sieges, after 18 to 30.

## Limits

It judges only runs whose faults are all kept notices, in one cell. It owes all shards or none, so one hopeless shard excuses the rest.
In a rollout it is not asked: the wait for readiness leaves no excuse.

## The sweep

Each 2,000 seeds ran on the latest commit, with invariants.

| Seeds from 7100000000 | Commits | Failed |
|---|---|---|
| The first 16,000 | `6c151654` to `10d982dd` | 16 parked needlessly, of which seven were read, all with mixed deadlines and 9.4 s a copy. One was sent a shard again and again. These led to the fixes and the slack above |
| The next 12,000 | `24928ffe` to `7713613e` | One, which is [open](bugs/replay-given-up-for-a-slow-copy.md) |

## A sweep at `d7314550`

Of 22,035 fresh seeds from 8200000000, six failed, and none lost a write or gave a wrong answer. They have not been traced.
Five parked a shard needlessly: 8200001385, 8200009794, 8200011605, 8200018090 and 8200020121. In 8200001408 a shard kept a learner before its siege began.
