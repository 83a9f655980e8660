# Spare copies give up their room

## The problem

| Check | At release 0.7 |
|---|---|
| `fifth_copies_take_the_room` | Repairs after one wave filled the survivors. After the next, 2 to 12 of 160 shards stayed parked while half had four or five copies, and one was lost |
| `repairs_fill_real_disks` | Repairs took six disks to 80%, and 386 and 983 calls were refused for a full disk |
| `full_machine_refuses` | One full machine of five refused every new key, though the other four were nearly empty |

All three lacked the same step: a shard could gain a voter or swap one, but never do without one.

## The mechanism

A copy is *spare* if three other voters are caught up and staying. The order that drops a learner may now name such a voter (`membership.Drop`). Each review, the planner picks the copies that a machine gives up (`planner/room.go`), from the best-off shards first:

| When | How much |
|---|---|
| A rescue waits for room there | What the waiting rescues lack |
| It holds more than its space, which is a 32nd short of full, or is full | Down to 92%, and 8% again every 1.5 s while that lasts |
| It is full with under 85% of its usual space, so something else has taken that | All that are spare |

For the last two, three of the shard's other voters must have reported since then that they are under 85%. So a fleet that fills evenly keeps its five copies, and refuses growth as before.
Ordinary repair brings the copies back. It fills a machine to 92% of its space, and only a rescue to its limit, so nothing is dropped and copied in a loop.

**Why it is safe.** The drop is a joint change, so majorities overlap as in any swap, and the gate on acknowledgements still wants three pools in both halves. One case is new. From four voters to three, two can commit the change while the third lacks a write that the fourth helped to save.
So the leader keeps the retired member, with its rows, until all three have the change, and with it every earlier entry (`needsRetired`; the story `dropped_voter_keeps_the_third_copy`). A saved write is thus always in three pools, and outlives one pool and one crash.
What a shard of three or four gives up is availability after further faults. A leader of release 0.7 ignores the order for a voter, so nothing new is on the wire.

## Options

| Option | Outcome |
|---|---|
| Only keep room back from fifth copies | Kept, as the limit above. Alone it cannot help a fleet that was full before the wave: with the giving up planted away, `TestSpareCopiesGiveUpTheirRoomToARescue` parks |
| The leader passes a full member over, and goes on sending it entries | Tried [earlier](bugs/one-full-machine.md). It uses up the room that the machine needs to delete, and a leader cannot tell one full machine from a full fleet |
| The same, with a gossiped flag for "has room" | Not built. It would end the last second of refusals, but nothing would bound a machine with `--capacity-mb` while no planner runs |
| A full machine gives up its excess and 8%, in rounds of 1.5 s | Built first. Beside a program that takes whatever is freed, 212 writes were refused over 7.9 s |
| A machine that something else has filled gives up all that is spare | Chosen: 42 writes over 1.2 s, one run each. With standbys a full machine was emptied already |

## Results

On real processes, `fifth_copies_take_the_room` ended with 88 shards at three copies, 71 at four and one at five, and none parked. In `repairs_fill_real_disks` the disks ended at 74 to 76%, 30 shards had four copies and 50 five, and no call failed.

It also ended `restart_of_a_filled_node` and `spent_then_drop`, and the rule by which a node that had spent its reserve called itself ailing again. It did not end `others_keep_filling`, nor [the files of a node that stays ailing](bugs/filled-node-keeps-its-files.md).

## What failed

- The first version trusted the other voters' last reports. Under flat-out writes those were 400 ms old, and a fleet that filled evenly gave up a copy. Hence "reported since".
- That shard then stayed at four voters, all full, beside new machines in the same four pools: relief was only for shards with five. `relieve` closes that hole, which release 0.7 had too.
- Fifth copies first stopped at 85%, as moves do. But a machine's space is 91% of its `--capacity-mb`, so a fleet at 80% of that never got them back: the set-up of `fifth_copies_take_the_room` failed in one run of three. Once spare copies yield, nothing needs to be kept back for rescues, only for writes.
- At 92% alone, one run of `repairs_fill_real_disks` ended with disks at 80 and 82%, where writes are about to be refused. A machine reports the most space that it has lately had, and a disk's use swings by a checkpoint. That is now kept back too, from all but rescues. It matters only on small disks.

## Costs

- A fleet over 92% of its space does not get lost copies back until it has more room.
- A disk that is full for a moment costs a new copy of all that it held.
- A disk that another program fills at a stroke still refuses growth for about a second.
