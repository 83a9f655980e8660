# Offers of salvages crowded out the rescue, and half of the shards were lost

**Found by** a model tester, on real processes (`test/faults/waves/offers_jam_the_rescue.py`).

**How it showed.** All holders of 1,000 nearly empty shards had 30 s of notice, beside three machines on 4 Mbit/s. Those received 43 MB, and 493 and 745 shards had no copy in two runs.

**Cause.** Every doomed replica of a shard that waited for its copy offered a salvage every 300 ms. A machine that leaders are using refuses them all, but each replica learnt that for itself, and forgot it at once.

**Fix.** The refusal says that the machine takes no offer. The node keeps that for 2 s, and lets one replica ask in each 300 ms (`replica/busyheirs.go`). Any other answer ends it.

**The same without leaders.** Their orders are accepted, but were repeated as often. With four holders dead, 843 of 2,000 shards had no copy (the check's argument `leaderless`).
At format 7 a node with over 60 replicas now repeats an unchanged order ever more seldom, down to once in 3 s, and its receiver keeps it for longer (`replica/reminders.go`).

**Cost.** An offer may reach a machine that has become free 300 ms later. If the source of a salvage dies, one with a shorter log takes over up to 3 s later.

**What that left, and why.** On links of 25, 40 and 60 kB/s the simulation still lost 127, 48 and 71 of 400 leaderless shards, and 119, 76 and 11 with leaders.
Nothing bounded the orders by what their receiver took. They queued before the pings, and fetching stood still for up to 15 s while the machines tried to rejoin each other.

**Second fix.** A node with over 60 replicas lines its orders up for each heir, first copies first. It sends 32 and a ping, and waits for the answer and as long again (`replica/heirlines.go`). Word that a shard is carried backs off as orders do.
That saved every leaderless shard, but with leaders it lost more: 177 and 69 at 40 and 60 kB/s. The jam had stopped the leaders, and so let the offers through. Now they worked throughout, too slowly, and every offer was refused for their sake.

**Third fix.** After a quarter of its notice a node compares the shards that leaders have reached with those that are left (`replica/backlog.go`). If they will not finish, its offers say so.
A machine takes those behind the leaders' copies, if it has lately had a moment without any. No shard was lost then from 40 kB/s up, and from 80 up all still moved by their leaders.

At first that time ran from the notice. Replacements that came 10 s late then made 105 of 200 shards stop their writes needlessly. It now begins again whenever the machines that stay have doubled (`TestLeadersGetTheFirstUseOfLateReplacements`).

A model tester found the same on real processes, where it lost up to 378 of 1,000 shards against none (`test/faults/waves/late_offers_slow_the_rescue.py`). With the remedy none was lost in four runs, with 11 to 15.5 s left. At 15.5 s, 71 and 89 writes failed, against 30 before any of this.

These are the shards that that script lost, of 1,000, with 29 s left. Each pair ran side by side.

| Links | Before the second fix | After the third |
|---|---|---|
| 3 Mbit/s | 0 | 0 |
| 2 Mbit/s | 419, 504 | 510, 0 |
| 1 Mbit/s | 970 | 858 |

So real links must be several times wider than the simulation's, and the gain there is not certain. A leader still fetches a salvaged shard again.

**Their cost.** Where leaders would only just have finished, some shards may now refuse writes early, or need `recover`. On a slow link an order is kept for up to 9 s longer.

**What is left.** With leaders, 6 of 400 shards are lost at 25 kB/s and 27 at 20. Their own messages are not paced. The simulation's links do not carry the snapshots.
A fourth try had leaders refuse new members once their node was late. At 15, 20 and 25 kB/s that lost 70, 31 and 23 shards, against 66, 38 and 32 on the same later source. It was not kept.
A model tester took a whole cell of 36 machines, with 5,000 shards in the cluster, on 16 shared cores, before these two fixes. Nothing was lost.

## One window for all that is repeated

**What filled the links.** Not the leaders' moves, as was guessed above. At 20 kB/s it was 83,000 pre-votes, 68,000 words that a shard is carried, and reports. The planner's link was 38 s behind at 15 kB/s, mostly with lists of leaderless replicas.
Pings waited behind those, so machines took each other for dead. Each then asked the others for their tables every second, and those answers were half of all bytes at 10 kB/s.

**Fix.** The rule of the second fix now holds for all of these, and is written once (`roster/window.go`): 32 items, a ping, and a rest as long as its round trip.
Messages between replicas wait in one queue, where a later one replaces an earlier (`replica/repeats.go`). That replaced `heirlines.go`, `reminders.go`, and the back-off in `carrier.go`. It is in the core, so the simulation and real nodes run the same code.

These are the shards lost of 400 in the simulation, one run each. Runs a few kB/s apart differ by several shards.

| kB/s | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 18 | 20 | 25 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Before | 208 | 165 | 148 | 151 | 129 | 107 | 56 | 44 | 27 | 33 |
| After | 38 | 14 | 4 | 7 | 4 | 0 | 0 | 0 | 0 | 0 |

With four holders dead, 150, 146, 164 and 60 were lost at 8, 9, 10 and 12 kB/s, and now 2, 0, 0 and 0. At 70, 75, 85 and 90 kB/s leaders moved 300, 259, 351 and 323 shards before, and 358, 358, 372 and 366 after. The rest were salvaged.

**On real processes no gain is shown.** These are the shards lost of 1,000, on a machine of 32 cores whose load was 30 to 150. The first run at 1 Mbit/s looked like a cure, and was luck.

| Links | Release 0.9 | With the window |
|---|---|---|
| 2 Mbit/s | 0, 0, 0, 0 | 0, 0, 0, 0 |
| 1 Mbit/s, load under 60 | 104, 255, 0, 192 | 0, 140, 0, 0, 184, before the last fix below |
| 1 Mbit/s, load over 120 | Not run | 30, 199, 151, 0, 60, 139, 203 |

At 1 Mbit/s the first copies alone need 5 MB, and the three links carry 11 MB in the notice. That is past the simulation's bound, which leaves half of a link and 8 s to spare.
A trace of the planner showed the right order: first copies had nearly all of its orders. But their pace fell from 70 a second to 10, while the links stayed two thirds full. What fills them then was not traced. The guess is the handovers and parking of the shards that have moved already.


**What each part gains.** Shards lost at 10 kB/s, with leaders and with four holders dead, on drafts of the change:

| Through the window | With leaders | Four dead, at 8 kB/s |
|---|--:|--:|
| Messages between replicas | 80 | 43 |
| And reports | 33 | 39 |
| And the answers to joins | 8 | 0 |

**What else was tried.**

| Try | Result |
|---|---|
| Dropping in the simulated link while it is 100 ms behind | 12, 1 and 0 lost at 10, 15 and 20 kB/s. A real sender cannot see the queue at the receiver, so this only showed the way. Plain dropping also favours the shards that tick first |
| No back-off for a message that says nothing new | 158,000 words of carried shards at 80 kB/s, where leaders then moved only 240 shards |
| Leaders' orders through the window too | Leaders moved 240 shards at 80 kB/s, against 373. The planner already bounds those orders |
| Windows of 8, 16 and 64 | 149, 120 and 76 lost at 10 kB/s, against 14 to 40 with 32 |
| Each holder sends its first copies in another order | No gain |
| A lost window opens after 1 s or 10 s | 9 and 0 lost at 10 kB/s, against 8 with 3 s. Ten seconds is too long for a pre-vote behind a lost ping |
| Questions to a leader (`AskLeader`) through the window too | It was in the first version, and lost only 3, 1 and 4 at 10 to 12 kB/s. But such a question counts as unanswered once a later ping is answered. So the survivor of `many_shards_park` gave up its leaders, the doomed nodes took twice the processor time, and up to 3,951 of 8,000 shards did not park. No seed of 2,849 showed it |
| No `AskLeader` through the window | Salvaged copies then asked for a leader 63,000 times at 10 kB/s, and their machines' links were 46 s behind. So only the question to a known leader passes it |
| Counting every item, however slow the trickle | A well cell sent pings for its reports and its visits to seeds, which `TestAWellCellSendsNoPingsToCompare` caught. Items now count for 1.5 s. That costs a few shards under 15 kB/s |
| Counting reports by their packed bytes | They took 370 kB at 15 kB/s, against 186 |
| Doubling the wait after each lost window | No gain |
| Letting the first pre-vote of a term pass | The wrong guess at that. It mended nothing, and lost 25 and 54 at 10 and 12 kB/s |
| Timing the first use of a new machine by each replica's own offers | That time began again whenever every heir was busy, so offers hardly ever said that leaders were late. Only real processes showed it. It is the age of the machine's queue again |
| Taking late offers before the leaders' copies | 225, 337 and 415 lost at 1 Mbit/s, against 139 and 203 beside them |
| Deleting `busyheirs.go` | As few were lost, but a busy machine got 7,717 offers in 4 s, where its test allows 3,500. Each refused offer is news to the window. It stays |
| Deleting the spacing of orders to voters | 2,018 orders in 6 s on a fast link, where its test allows 1,200. It stays |

**What that left.** On real links of 1 Mbit/s, the above. In the simulation, under 15 kB/s, which is 120 kbit/s, up to 38 of 400 shards are still lost at 10 kB/s or more. Joins, statuses and the first second's handovers are not paced, and fill such a link by themselves.

**Test.** `TestOffersDoNotJamTheRescue`, `TestOrdersDoNotJamTheSalvage`, `TestShardsThatLeadersWillNotReachAreSalvaged`, `TestAMachineThatTakesNoOfferGetsFew`, and for the window `TestRepeatsDoNotCrowdOutTheSalvageOnTheThinnestLinks`, `TestTablesDoNotJamTheSalvage`, `TestReportsDoNotQueueBeforeThePlanner` and `TestQuestionsToLeadersDoNotWaitForTheWindow`. Six planted bugs, and the check.

## Handovers took the links from the first copies

**Could any schedule have saved them?** Yes. A nearly empty shard's first copy costs its new machine about 5 kB, so 1,000 need 5 MB of the 11 MB that three links of 1 Mbit/s carry in the notice.

**What filled the links.** The earlier runs had looked only at what the three machines received. It was what they *sent* that was full, from the first second to the last.
Each shard was handed to its new voter as soon as that had its copy. A leader sends every entry to five members, and there are several changes of members to come. Round trips rose from 17 ms to over 500.
A small copy is a matter of round trips, so one machine's first copies fell from 106 in four seconds to 7.

**Fix.** While a doomed node has replicas whose shards have no member that outlasts it, it keeps its leads, for up to half of its time (`KeepsLeads` in `rescue/backlog.go`). That holds only in a wave that takes all of some shard's members.

These are runs of 1,000 shards at 1 Mbit/s, on a machine of 32 cores whose load was 50 to 100. The second figure counts the lost shards too.

| Try | Lost | Need `recover` |
|---|---|---|
| Before | 119, 206 | 203, 276 |
| Sixteen first copies at a time, and no pacing of their first chunk | 102 | 338 |
| Leads kept until 8 s before the deadline | 0 | 514 |
| Both | 0 | 456 |
| **Leads kept for half of the time** | 0, 0 | 320, 458 |

At 2 Mbit/s none was lost, and none needed `recover`. In the simulation, 44, 7 and 0 of 400 are now lost at 8, 10 and 12 kB/s.

**Cost.** At 1 Mbit/s fewer shards stay in service, since their handovers come too late. Their data is kept, which comes first.

**What is left.** A link must carry one order and one copy for each shard within about half of the notice. The rest of it goes to the cell's own messages.

**Test.** `TestHandoversWaitForTheFirstCopies`, with a planted bug, and `offers_jam_the_rescue.py thin`.

## Promotions took the links from the first copies

**Found by** a model tester: `SHARDS=1400 offers_jam_the_rescue thin` lost 61 and 3 shards.

**What filled the links.** This time each new machine's packets were sorted by connection, and its replicas counted every two seconds. The copies were under a quarter of what it received.
A shard cost its link 4.4 kB, most of it after the copy: the promotion, the end of the joint configuration, the drop of the old voter, and a report of each to the planner, which was one of the three.
At half time a sixth of the shards still had no copy. The handovers then began, and the copies nearly stopped.

**Fix.** While over 100 small shards on a doomed node have no member that outlasts it, and their number falls, its leaders leave each new copy a learner and keep their leads (`rescue/crowd.go`).
They then go on in turn. Shards of 8 KiB or more on average are left as they were, since their messages matter little beside their rows. Parking never waits.

These are runs of 1,400 shards at 1 Mbit/s, on four cores of a machine whose load was 50 to 170. The last figure does not count the lost shards.

| Try | Lost | Need `recover` |
|---|---|---|
| Before | 176, 78 | 412, 628 |
| Promotions put off | 459 | 886 |
| And no offers to a learner that has been admitted | 0, with the last copies made after 24 s | 1,238 |
| And an admission ends a learner's count as leaderless | 0, with the last after 12 s | 834 |
| **And the leaders go on in turn** | 0 in four runs | 815 in the one that was counted |

**The wrong guess** was that promotions were all. A promotion had also ended the offers of a salvage to that machine, so without it each shard drew sixteen.
Most were due to the question with which every new replica starts. It asks all members for the leader, and each of those then took it for cut off for four seconds.
When all leaders went on at once, the simulation showed thousands of pre-votes for four seconds, as pings queued behind the promotions.

With replacements that come too late for all 1,000 shards (`late_offers_slow_the_rescue`), 49 were lost in place of 242 with `LEFT=6.5`, and 226 in place of 470 with `MBIT=3`. Those are one run each.

**Cost.** Where the links are too thin for all, more shards need `recover`, as the table shows. With 1,000 shards none did at 2 or 4 Mbit/s, before or after. At 1 Mbit/s 473 did before and 361 after. Those were one run each, before the last row.
In the simulation, between 30 and 140 kB/s, about 4% fewer shards had a leader at the deadline. Neighbouring rates differ by more than that.

**It first began too readily.** A model tester had one of three refuges die 8 s into the notice of 400 shards, at 1 Mbit/s (`dead_refuge_strands_a_crowd`). Those links had time for all first copies anyway, so the wait only took time from the repairs.
The rule now begins only if, at their pace, the first copies would need over half of the time that is left. With that, 1,400 shards still lost none in three runs. The other figures here are from before it.

| Two runs each, side by side | Shards down, though each has a copy |
|---|---|
| Without the rule | 136, 85 |
| The rule for every crowd | 194, 147 |
| **Only for a slow one** | 107, 36 |

So that check still fails, as it does on release 0.10.

**What is left.** A first copy still costs its link about 2.5 kB. So three links of 1 Mbit/s should take some 3,000 empty shards in a notice, which was not tried.
The simulation loses as many as before under 12 kB/s: 87 of 400 at 10 kB/s. There the leaders reach next to no shard, so this rule does not help.

**Test.** `TestSmallShardsStopAtTheirFirstCopiesUntilAllHaveOne`, with two planted bugs, and the script. `TestHandoversWaitForTheFirstCopies` now also plays shards that are too large for this rule.
