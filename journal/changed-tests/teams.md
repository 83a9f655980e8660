# Tests that teams and anchors changed

## As strict

| Test | Old | New | Why |
|---|---|---|---|
| The planner's `onDemandShare` | All bytes on on-demand machines | Those besides one voter of each shard | Anchors belong there. Anything else must still leave |
| `TestRefusingDestinationIsPassedOver`, `TestThreePoolsAtOnce`, `TestFullDisksSpillToOnDemandAndBack`, `TestSpareCopiesGiveUpTheirRoomToARescue` | | More pools refuse, twice the data, fuller disks, and three of a shard's own pools | Their own guards said that the old faults had become too mild |
| `TestFivePoolsHaveNoStandby`, `TestAHungDiskCostsNoCopy`, `TestNoMachineOfAPoolLevels…` | Idle on-demand machines | None | The same placement as before |
| `TestAMachineThatFlaps…`, `cutFromPlanner` | Any machine leads something | It takes a seat, or is given a shard | Half of the machines lead nothing |
| `TestAVoterAsksTheOthersBeforeItGivesWayToItsTwin` | Copies take 2 s | An hour | A repair could end the need, after which giving way is right. Now the need lasts |
| `TestANewLeaderHasTheLogThatAVoterLacks` | One order to hand over | It is repeated, within the same second | A lazy voter may lag at that instant. The check is what follows |
| `TestAMachineThatLeadsEveryShard…` | 3 of 4 shards are left after a second | 96 of 128 | A team's shards share turns. It found that their gaps were cancelled |
| `survivor_disk_blocks_recover` | One on-demand machine, which holds nothing | A second takes the anchor | The first must still hold nothing |
| Stories `relay_and_a_dead_leader`, `relay_is_hurried…` | Voter 4 is prompt | Voter 3 | The first of its zone |

## Weaker, since the behaviour is a cost of [the design](../teams.md)

| Test | Old | New |
|---|---|---|
| Leaders and load over the mean, in the planner's tests and the limit `load_over_mean` | The mean of all spot machines | That of the seats |
| Bytes over a pool's mean, in the planner's tests | The pool's mean, or its lightest machine | The cell's mean or a team's bytes, if that is more |
| `TestPoolAndOneMoreSilently`, which has no standbys | Four copies in 5 s | In 10 s. It takes 7 to 9 |
| `TestAWaveMovesNoByteUntilItsReplacementsCome`, and `bench/fleet/wave.yaml` | 1.1 or 1.2 times the lost bytes move | 2.2, and half of the standbys are back before the replacements |
| `TestEveryAddressIsDealtAfreshAndNoSeedIsLeft` | All on-demand machines vanish as all others lose power | The shards are repaired in between. With an anchor gone, four voters that lose power wait, as with any voter |
| `TestStandbysTakeOverAndReplacementsTakeTheStandbys` | Five pools build no standby, and the replacements take one of each shard | With anchors five pools do, so the replacements must take only a quarter |

## The audit

Its stories of standbys needed five voters on six spot machines, to tell which one has the standby. With an anchor, five spot machines leave the same choice, so they now use five.
`TestGivenUpWrites` needs voters that host no gateway, and now takes the next tag whose anchor hosts none. Faults and checks are unchanged. These have had no second reading.

`TestStandbysTakeOver`, which CI does not run, failed for a while, since anchors moved after a pool was lost. It passes unchanged now that [moves wait for replacements](../bugs/teams-repair-slowly.md).
