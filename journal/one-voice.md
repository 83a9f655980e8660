# One node has one voice

## The problem

The first release doubted a process that starts, and nobody else. Four scripts on real processes showed what that left:

- A node froze, a copy of its disk was started and admitted, and the original woke. It had never been doubted, so it voted with its old log, and a saved write was gone.
- After a power loss, four doubtful voters elected a leader once the fifth was 500 ms late. With two old disks among them, that lost a saved write.
- With two voters lost, a restart of the third needed `recover --accept-data-loss`. So did any restart of a parked shard's only voter.

The simulation passed all of these, because it never ran two processes on one disk, used one old disk at a time, and treated every stop as a power loss.
The rules that came out are in `docs/replication.md`. Only the chosen options were built; the others were ruled out by reasoning.

## Twins

| Option | Outcome |
|---|---|
| Drop frames whose boot is not the one in the gossip | Gossip is not agreed. The voters that missed the write can also have missed the twin |
| The admission entry names the boot, and each message carries it | Sound, but 10 bytes on every message, and a resumed process has a new boot |
| **The entry names a nonce, and its index is a fencing token** | 1 to 4 bytes, ordered, and inside the message, so a relay can pass it on |

The entry was there already, as an empty barrier. Naming the nonce in it also removed the `Admit` message: a replica is admitted when it applies its own entry.

What working it through added:

- **The fence must hold from the log.** Planted as "from the applied state", it loses a write in the story `wakeBesideTwin`.
- **That makes an entry that cannot commit harmful.** With three voters left, a twin's entry would silence the original for good. So a leader proposes one only when the voters that answer can commit it.
- **Two twins can run for one term,** and a vote for one log can arrive at the other. Votes echo the candidate's run.
- **A heartbeat's commit index rested on the other twin's acknowledgements.** It now comes with the entry's term. That also replaced the rule that doubtful replicas ignore it.

### Which twin goes

The first idea was that the superseded one stops. But each shard decides alone, so both could be superseded somewhere, and the winner may have died since. So a superseded
replica only asks again, and the choice is made for the node, in gossip. "The higher version wins" was dropped too: an earlier run whose clock was ahead
looks the same, and a lone node would wipe itself. Only a record that names *this* boot as outbid proves a live twin.

A model-made review of the design then pointed out that the loser might be the admitted one. So a twin stays while some shard has no majority without it. To a twin that has been
outbid every machine seems silent, which would make both stay for ever. It therefore counts as lost only the machines that fell silent while others still answered.

On real processes the original at first never heard of its clone in 3 of 6 runs, although the simulation passed. The transport sends to an id on its newest connection, whatever the address, and the
simulation went by the address. A peer now tells an outbid process by its address alone, and the simulation routes both ways.
In eight runs after that, on six loopback nodes on a busy host, the clone gave way after 2.1 to 2.2 s and no request failed. After a power loss everywhere they served again in 1.3 to 1.5 s.

## Old disks

All voters present need not wait, since the longest log wins. Otherwise doubtful voters now wait 65 s and not 500 ms. That is the price: a shard with one voter gone and two
that lost power is down for 65 s, and so is a new cluster's shard if a founder dies before its first election. With all five back it takes the second for which a node asks its cell, and an election.

The first plan counted a disk that peers know to be old as empty. Then two such disks leave three doubtful voters, which never suffice, although two old disks are meant to be survived.
Such a voter now completes "all are present", and counts for nothing else. A fresh copy still does not: deleting a replica is no fault, so two re-created ones and one old disk would be enough for a deposed leader.

## Proving a disk current

| Option | Outcome |
|---|---|
| Voters without rows, to keep a parked shard's quorum at five | Does nothing for three voters left of five, so a proof is needed anyway. It would let a parked shard outlive one of its two machines, which remains open |
| A mark in memory alone | Does not survive a reboot, or a container's restart |
| Hand the mark to peers' memory at a graceful stop | Lost when the whole cluster stops |
| Keep both the mark and a stop record | Unsound: one successor could use each |
| **The mark after a crash; after a graceful stop, a record on the disk that witnesses grant once** | The disk proves that it is complete, so witnesses need no deposit, only a durable "used" |

The mark costs a record of about 27 bytes in each batch of the log, and one write to tmpfs for each sync. Its effect on latency was not measured.

## Parking on a machine that has just died

A fresh acknowledgement only moves the window: the machine can die just after it. Letting the old majority undo a joint configuration moves it again, to the entry that leaves it. A doomed
third voter closes it for as long as any doomed voter lives, and costs one flag. A shard that grows back from one voter to two still depends on both.

## What the simulation found in the new code

| Seed | Bug |
|---|---|
| 32, and at least eleven more of the first 300 | An old disk that needed a copy began its 65 s again with each one, so its shard never came back |
| 380903 | A leader admitted by its predecessor's entry dropped its own acknowledgements, and showed as catching up for ever |
| 1186 | The harness took a superseded original for a sure voter, and did not call the operator after three real losses |
| 42447 | An old disk stopped waiting once every machine in its table had answered, and that table was empty. It was noticed half a second late, after an election. The inquiry now always takes a second |
| 45180 | As 380903, for a leader that resumed |

Reading the rules for quorum reads against these showed one more: three processes that were down during a recovery now come back as a majority, where they used to be doubtful.
So no replica campaigns during that second, in which a fenced node hears of it and stops.

## What later sweeps found

Each of these was one seed in about 100,000.

| Failure | Cause | Now |
|---|---|---|
| Twins never settled | Only a *newer* record counted as proof of a twin. An operator's repeated drain gave one twin ten new records a second, and the other, whose table had stale addresses, could outbid once a second | A record that names the boot is proof at any version, and tables pass it on. Versions decide only if each has outbid the other. A drain that changes nothing is not announced |
| A twin silenced a needed voter | The leader went by who seemed to answer. It was idle, and after an overload its suspicion timeout was seconds long | An empty entry must commit without the member first. A round of heartbeats would spare that sync, but shows only that voters answer, not that they can commit. Learners have no voice to lose, and skip it |
| A voter was catching up for ever | Its twin had acknowledged entries and never been admitted. Raft does not go back before an acknowledgement | A rejection after that orders a snapshot |
| Two intact disks were found old | A witness took a late question from an earlier run for a new run | Questions change nothing at a witness |

The empty entry hid the planted bug "no fence" from its story: the wrongly elected leader had served only once its log was as long as
the right one, which now takes more terms. The story waits for that, and 10 of 11 seeds show the stale read, against 8 of 11 before.

## Giving way on stale knowledge

In seed 940403256 a process set its data aside 1.2 s after its twin had died. In 940107046 the admitted one did so while two voters were cut off, which it had not noticed. Both shards needed `recover`.
The rule had been to count a machine as lost if it fell silent while others still answered. But a process that is outbid hears almost nothing, so it knew little either way.

| Option | Outcome |
|---|---|
| Outbid once more, and give way only if the twin outbids again | Needs no new message, but that proof comes by gossip, which took a second in these seeds |
| Ask by `Join`, which older releases answer by address | Each answer brings the whole table |
| **Ping the twin and the cell, with an address for the answer** | One field. Only answers count, so doubt keeps the data, and the rule about silence is deleted |

The decision now takes time, so both twins can be deciding at once. One that is deciding does not answer the other, or each could give way. Twins that cannot reach each other both stay until they can.

An answer was still too little. In seed 1106000689 three voters of one shard had twins, and gave way in turn, each counting the blank or doubtful processes that the others had left. In 1212002007 a leader
gave way in the step that applied the end of a joint configuration, which its followers could not leave without it. So the answer lists the sender's admitted replicas and their applied configurations.
Nodes of the previous release send no list, and count by their answer alone.

## A recovery beside twins

With that rule both twins may stay while a shard has no majority, which is just when `recover` runs. It had one address for each node. In seed 1100001501 it saw the twin whose log ended at 30, and not the one that had 34.
The first response was to ask less of the simulation's check. That hid a real loss, so the check again holds each twin to its own log, unless it has given way.

| Option | Outcome |
|---|---|
| Rebuild each shard on whichever twin has its longer log | Not built. Both twins could become a shard's only voter, so neither could give way, and frames for their id reach only one |
| Have the command stop a twin | Not built. It needs a new order that discards data, and where each twin is ahead in some shard the choice is the operator's |
| **Inspect both, refuse, and say which to stop** | One field. The stopped twin keeps its disk |

A node does not judge whether its twin still runs. It keeps the last address, and the command asks there, so there is no timer to wait out. A twin that has stopped costs each inspection 3 s.
