# Failing seeds that are not mended (open)

**Found by** sweeps of the simulation. A seed replays only on its own commit, built with the tag `invariants`.

| Commits | Fresh seeds | Failed |
|---|---|---|
| Twelve, from `0b9cb8f1` to `f6c1b014` | 81,289 | 51 |
| Fifteen, from `a5f2e37d` to `5e5d016c` | 40,989 | 6, of which one is not mended |
| `55aa7961`, which has the last change of code | 30,000 | 4, none of them traced |

No one commit has passed 30,000. Seven earlier failures were on work that is gone, and cannot be replayed.

## Still open

| Seed | Commit | What failed | Cause |
|---|---|---|---|
| 17995283268955 | `55aa7961` | No leader | Not traced. After two losses of power and several wiped disks, all five voters run and are in doubt. It looks like the wait for half of one's own cell, below |
| 17995283278360 | `55aa7961` | A shard parked needlessly | Not traced. It is a siege with little room on the disks, like two older seeds below |
| 17995283271808 | `55aa7961` | A shard keeps a learner | Not traced. With little room, a move has not ended after two minutes. The shard has its five voters |
| 17995283270905 | `55aa7961` | A standby stays though they are turned off | Not traced. The cluster had grown, and all on-demand machines were killed just before the command |
| 17995126323524 | `397fcde5` | A lifetime ended early | [Nodes started on different times](lifetimes-end-early.md) |
| 17995116786817, and 20270109119 from another sweep | `8833e7c7`, `5108876a` | No leader | Voters that lost power [wait for half of their own cell](orderly-reboot-waits-for-others.md). It listed 11 former nodes of wiped disks, or 14 lost machines, and none is given up while a shard has no leader |
| 17995104061800, 17995107371392 | `0b9cb8f1`, `9b303327` | A shard parked needlessly | In the first, every machine has a notice, and disks are nearly full. A copy counts as spare only beside three voters without a notice, so nobody makes room. The second has nearly full disks too, and was not read further |
| 17995132732447, 17995113573158, 17995259204114, 17995139205607, 17995100970006 | See the link | A large value failed, was sent again, or made a machine look dead | [It crosses a thin link twice](large-values-on-thin-links.md) |

**The wait for a lost cell** is [open](orderly-reboot-waits-for-others.md), and the judge now [ends it by a recovery](../changed-tests/waits-for-a-lost-cell.md) that may lose nothing. It is the cause of 17994982080285 at `66e4486c`, of 17995119973815 at `c87495b6`, of 17995126321335, 17995126320135 and 17995126323355 at `397fcde5`, and of five more. All but the first were replayed with that recovery, and pass. Nine others had the same faults and the same end, and were not read further.

## Mended

Each of these passes on its own commit with its fix, unless it says otherwise.

| Seeds | Bug |
|---|---|
| 17995135942679 | [Learners that were never promoted](learner-replaces-a-learner.md) |
| 17995123201866 | [Parking without a tie-breaker](lagging-tie-breaker.md) |
| 17995262371006 | [A new member's child without a vote](new-member-bears-a-blank-child.md) |
| 17995256111566 | [A mend across a split](mend-across-a-split.md) |
| 17995226621935 | [An old leader that blocked a recovery](old-leader-blocks-a-recovery.md) |
| 17995139204027 | [The child of an undone split](child-of-an-undone-split.md) |
| 17995129562612 | [A wiped machine that ended no wait](wiped-machine-ends-no-wait.md) |
| 17995126324060 | [A dead guest that stayed](offered-machine-never-dies.md). With that fix it meets the wait for a lost cell |
| 17995142403830 | [Rows of a split that was given up](given-up-split-leaks-rows.md) |
| 7700195, 17995139200470 | [A voter that never came home](voter-never-comes-home.md) |
| 17995110422735, 17995135940765 | [Twins alone in a cell](lone-twins.md) |
| 17995139204178 | [A one-way cut after a delay](one-way-cut-after-a-delay.md) |
| 17995135940773, 17995256113698, 17995256110709 | [The story of a backup was wrong](../changed-tests/slow-count-and-backup-story.md), and so was its first repair |
| 17995091741666, 17995100973133 and, by its message, 17995113572338 | False disputes of a child shard |
| 17995113575023, which was not replayed | A lifetime that ended early after two suspends |

Sweeps also found [a cell in two halves](rows-with-one-stamp.md), and [an election beside a recovery](shard-returns-beside-its-recovery.md). [Three seeds of 0.8](three-failing-seeds.md) have their own page.

**Test.** Each linked page names its own. The wait for half of one's own cell, and needless parking on nearly full disks, have only these seeds. So do the learner and the standby that stay.

## Traced at `0165adb7`

Each passes on that commit with only its own fix.

| Seed | Cause |
|---|---|
| 9257112103 | [A leader had not heard of the one member that stayed](unknown-member-is-no-survivor.md) |
| 17995283271808 | [Routine moves displaced standbys](moves-circle-on-tiny-disks.md#a-second-circle) |
| 17995283278360, 9257114112 | [The bound gave away copies that were needed](../changed-tests/bound-keeps-needed-copies.md) |
| 17995283270905 | `standbys off` did not reach a cell that opened 14 s later. The latest word now holds in every cell, and a new word is stamped above it whatever the clocks say (`TestTheLatestWordOnStandbysHoldsInEveryCell`) |

9257112483 is the wait for half of one's own cell: all nine live nodes had lost power, and their table listed ten that were gone.

## Traced at `e31ddf73`

Of 25,990 seeds from 31400000000, ten failed. None lost a write or gave a wrong answer. The first six pass with their fixes.

| Seed | Check | Cause |
|---|---|---|
| 31400022255 | A shard does not reach its home | [A machine that missed one order was shunned for ever](shunned-after-one-order.md) |
| 31400016273 | A large value made a machine look dead | The value had no part in it. [The verdict rested on a ping from before the last fault ended](verdict-on-an-old-ping.md) |
| 31400002203 | Faults within the promise cost a majority | [The story went past the promise](../changed-tests/four-errors-of-the-judge.md): one of its two old disks was from before its replica's first admission |
| 31400007665 | After a recovery, a shard has no leader | The judge's operator skipped a cell, on the same page |
| 31400025050 | A cell was orphaned or split in two | The judge gave a machine 8 s to join, and not 30, on the same page |
| 31400014246 | A key cannot be written | A write for a half that a recovery had undone rightly got `UNKNOWN`, on the same page. Its message blamed a clock, since the last attempt arrived just after the deadline |
| 31400019108, 31400006858 | A large value made a machine look dead | Open. The planner moved leaders and members while the value was on its way, and a member's Pongs were over 150 ms late. It looks like [the second crossing](large-values-on-thin-links.md), but I did not follow the frames |
| 31400008688 | A shard was parked needlessly | Open. Six notices came at once, on links of 6 kB/s. Within 17 ms a voter with 120 s was replaced by a standby with 120 s, and then dropped, though three others had only 30 s. The planner probably knew only that one notice. The copy that was then needed did not end in time |
| 31400010424 | A shard was parked needlessly | Open. Every machine had a notice, and disks were 77% full. The shard had lacked a voter for 37 s. Eight seconds before a deadline it dropped a voter with a week left, probably to make room for another shard, and its own next copy came too late |

## Sweeps since then

They ran on the newest code while takeover, rounds, the one executor, stand-ins and the feed came in. No one commit played over 1,800, so none has passed 30,000.

| Mode | Commits, with their fresh seeds | Seeds | Failed |
|---|---|--:|--:|
| Plain | `11eb13d1` 1,318, `d75e17b0` 959, `6b6795f6` 1,512, `e2bec0b2` 1,796, `bc6012a0` 1,380, `9eac9a09` 1,309, `b2c96bd9` 1,657, `cd691e60` 1,451, `e5c89455` 768, `a8a60b1d` 707, `1d92f624` 651, `32eba7e6` 736, `5f7414be` 597, `e7a76fb8` 804, `6f34addc` 779, `2262bb3c` 720, `0fdbec52` 465 | 17,609 | 2, below |
| `-upgrade` | `e60f3f5b` 772, `df1c2a48` 691, `7a3a3cfa` 651, `1befb62e` 737, `9a2e2174` 370 | 3,221 | 5, all at the first, by a panic in the simulation itself |
| `-feed` | `aeeacba0` 396, `9c9d7f31` 446, `2a3789ae` 285, `3adeebc9` 329, `2e9ee2be` 317 | 1,773 | 1, 2 and 2 at the first three, by [two checks that were wrong](../changed-tests/feed.md) |

Two of those failed:

| Seed | Commit | What failed | Cause |
|---|---|---|---|
| 33578390190 | `bc6012a0` | Two machines run as one node | Mended. [Lone twins](lone-twins.md) in a cell that was still gathering machines, whose addresses were then swapped. Neither holds a replica. A directed story shows it |
| 33580230828 | `9eac9a09` | No leader | Mended. [Newcomers awaited machines that had left before they joined](orderly-reboot-waits-for-others.md) |

## The four open seeds of `e31ddf73`, on later code

31400019108, 31400006858 and 31400008688 pass in four deals each at `eaa006ab`. Nothing was done for them.

31400010424 fails in all four. Every machine has a notice, and disks are nearly full. A shard gives up a voter that has a week left, though another of its three voters has 7 s, and so it parks.
It can drop that voter only for another shard's first copy. But the deadlines of all other shards' last copies are 12 minutes away or more.
[The terms](../../docs/guarantees.md#terms) allow that trade, and the bound does not. The first remedy was to prefer, of the shards that could make room, one whose other voters last longest. It was [built](room-from-the-shard-that-parks-last.patch), and the seed still fails in all four deals.
Five shards want a first copy on one machine, and nine of the ten that could make room there would park at the same deadline. In the first seeds of a model of such a fleet it did not change the time parked either, so it was left out.

A shard could instead keep its copy until it has gained another, or until the other shard's deadline is near. But after its own deadline it may have only three voters, and none to give. The other shard would then lose its data, where now this one only parks.
So the trade stays, and the seed stays open. The bound looks only as far as the next two deadlines here, and so does not see what the trade is for.

## Sweeps with deep pipelines

Each sweep had 700 fresh seeds on the newest code, and no commit had over 2,100. So still none has passed 30,000.

| Mode | Commits | Seeds | Failed |
|---|---|--:|--:|
| Plain | `d3dfabe9` twice, `0583da7b`, `74a0db27`, `f6d0507c`, `1f0c41cc`, `ab2ec94d`, `ae05fc05` | 5,600 | 0 |
| `-deep` | `b567413e`, `29d2e2b9`, `0fd33aac`, `270e282f` | 2,800 | 0 |
| `-upgrade` | `d3dfabe9`, `f6d0507c`, and with `-deep` `ab2ec94d`, `270e282f` | 2,800 | 0 |
| `-feed` | `e65301ee`, `28efe43a` | 1,400 | 2 |

Both failures, 40172800130 and 41486000627, are "a standby that is outrun stays": it was not dropped within 10 s. In the first a takeover came meanwhile, and the new leader had the standby fetch the shard.
Both are mended. A standby goes once its log outweighs the shard, but the shard's size included the changes that await the shipper, and those grow as fast as the log. So the leader's spool kept growing.
The log is now weighed against the keys alone. Both seeds pass at `e65301ee` with only that fix, and `TestAnOutrunStandbyGoesWhileTheFeedIsBehind` fails without it.
The cost: while the feed is far behind, a snapshot is larger than the keys, so a new standby of a busy shard is dropped sooner. It is tried again after a minute.

Two storms are close to their limits, so any change of timing can fail them:

| Storm | What is close | Why |
|---|---|---|
| `pause` | The longest stall was 3.1 to 4.0 s on ten seeds, against 4 s | The box wakes after 2 s, and the cell is then overloaded for 2 s more. The longest waits are for shards with most of their voters in that box |
| `starved-boxes`, seed 6 | The reads' p99 was 37.9 ms against 36.9. Five other seeds used 30 to 70% of their limits | Its false verdicts go on for 3 s, and the check allows 2. Later slow reads come in bursts, half of them on shards with no starved voter |

## The sweep of `4453d45e`

That commit has this release's last change of code. It played 16,480 plain seeds in a row from 354049282080, until time ran out. So still no commit has passed 30,000.
Three failed. None lost a write or gave a wrong answer. All are open, and the judge is unchanged.

| Seed | What failed | Cause |
|---|---|---|
| 354049282150 | A shard has no leader | Every machine restarted at another's address, and a quarter of a second later most of an added cell was reclaimed, on notices of 1.4 s. All voters then stay in doubt. It looks like [the wait for a lost cell](orderly-reboot-waits-for-others.md), which the judge excuses only after a loss without notice. It was not replayed with a recovery |
| 354049285436 | A rebuild was refused: the replica has changed | The shard elected a leader by itself, 55 ms before the order came. The node was right to refuse. The simulation's operator takes that for a failure, where a real one would inspect again |
| 354049292903 | A machine was singled out though all were slow | All six were cut to 5% of a processor. A second later the story's leader had a round trip of 32 ms against its neighbours' 12, and said that it was slow. Not traced further |

Earlier commits of the same day passed 3,600 seeds with no failure, of which 450 had `-upgrade` and 150 `-deep`.

## Two directed tests at `66993b34`

Both failed there, and pass at `1db482a1`. Nothing was done for them, and neither was changed.

| Test | What failed | What is known |
|---|---|---|
| `TestABusyCellReturnsToCalm/loss/1` | The cell was calm after 2 s, not 1 | One seed of the first six fails so at `5337bf9f`, and one at `1db482a1`. The storm is at its limit, so any change of timing can fail it |
| `TestALargeValueCrossesEachLinkOnce/with_standbys` | A large value made a machine look dead | It has the message of [the open bug](large-values-on-thin-links.md). The frames were not followed |
