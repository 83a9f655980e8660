# A copy of a disk never elects

## The problem

Snapshots of a whole cell looked like a power loss, and a power loss must heal by itself. So they elected leaders beside their originals.
Release 0.9 answered with revivals, verdicts, challenges, doubles and twins that held out. Each closed one story, and the tests still found four that rolled confirmed values back.
`copies_never_elect.py` failed on 0.9, once with 7 of 60 keys rolled back.

The mistake was to treat two faults as one. A *copy* can run beside its original, and is common: every cloud restores a snapshot to a new volume. A disk that is *reverted in place* is rare, and has no twin.
A copy can be told. A reverted disk cannot.

## Telling a copy

| Option | Result |
|---|---|
| A witness in an object store | It must be written at every change of members, or be a lease. Default settings have none |
| The operator's word after each power loss | It ends the return by itself |
| A hash of the place as the seal, as in the prototype | A fact that becomes readable, or a metadata service that is slow at boot, changes it. It also needed each shard to admit every replica again after an upgrade |
| **A stored seal that starts at zero, and is drawn anew when a recorded fact changes** | Chosen. The nonces of 0.9 read as zero, so its admissions are bound at the first start, with no entry, format or gate |
| A flag on the node, with no seal in the admission | An original that a copy has replaced would still count. `TestADiskThatACopyHasReplacedIsNoOriginal` is that story |

The seal has 12 bits of the nonce, which leaves 18 random ones. It never equals its original's. Two copies that draw the same pass for one reverted disk, which a shard outlasts.

Files that are copied into the same folder took three tries, the last two found by a model tester on real processes:

| Tool | What it keeps | What shows it |
|---|---|---|
| `rsync`, `tar` | The directory | The manifest's stamp of its own birth. It is in a header field that 0.9 ignores, so going back still works |
| `cp -a backup/. data/` | Every file's birth. All 60 keys rolled back under a healthy status | A symbolic link, which `cp` must replace |
| A folder that was copied under 0.9 | No seal at all | It was born after the node's last start |

The time of a file's last change would show all three. But `chown -R` moves it too, which Kubernetes may run at each mount.

At first an instance id that could not be read for 30 s counted as changed. A power loss with a slow metadata service then made copies of every disk, for good. The start now waits.

At first an original stayed at once whenever its twin was a copy. Two pairs that were each admitted in some shards then outbid each other without end. Staying only once let an original give way to a copy that had missed its first answer. It now stays at once only beside a copy that no shard has admitted.

## What is left of revivals

A cell that is reverted in place, after its shards have moved on, still elects. Deleting revivals altogether, as the prototype did, let it win by its version.

| Option | Result |
|---|---|
| Treat a revival as a recovery, which has its own guard | Backups, tokens and followers take a recovery for lost writes, and gateways go to the higher version |
| One era for the cluster, in every frame | Whether a revival is sound is a question about each shard |
| List a revival only with the next real change | A voter that both histories have would mix their logs |
| **Keep the lists, and halt whatever has parted** | Chosen. Nothing ranks histories or deletes one, so verdicts, challenges and doubles go |

The cost is that a reverted cell now halts its true shards until an operator stops it, where 0.9 mostly deleted it by itself. A replica that it has put on a true machine stays until that machine is emptied.

The lists were cut to eight, so a former self that restarted nine times passed for a later stage. They are now whole, at about 25 bytes an entry. To keep a crash loop from growing them, the mark says whether all revivals are listed, and a start on such a mark owes none.

The rules for twins went too at first: a process that is outbid took requests again, and no replica put off a revival. A model tester then cloned ext4 volumes block by block, on a machine where no fact told them apart.
That rolled back 6 and 60 keys of originals that had never stopped, which 0.9 had outlasted. So a clone that cannot be told does have a twin. Those two rules came back, and one line replaces the challenge: a leader with a twin changes its version. At first it listed a revival for that. Each history then strayed from the other, so a gateway that had gone by the clones never came back.
Twins of two histories also keep pinging each other. Without that each side's table settled on its own machines, they lost touch, and the clones served again.
One seed still had a leader that never met its twin, so a node now tells its planner what its own twin has.
The place also gained the ids of LVM, loop, ZFS and btrfs volumes, and the network card. Only the loop device was tried.

What is left is such clones that meet their originals while those are all off or starting, with fewer later entries than the clones' own election took. Nothing in a revival shows that, and its form is fixed by 0.9.

A first planner renewed a halt while both configurations' machines answered. Twins share their ids, so that halt never ended. It now goes by repeated reports.

## The waits that stay

The prototype also let voters elect without an absent one, let two or three elect after a power loss, and dropped the hearing of other cells. Each is safe against copies, and each loses writes or serves old values after a revert:

| Wait | The revert that looks the same | Its test |
|---|---|---|
| One voter is missing after a power loss | Two holders of a write are reverted, and the third is missing | `old_disks_long_absence.py` |
| Most of two or three voters lose power, or a cell of two reboots | They are reverted to the time before the shard grew again | `two_old_anchors.py`, `two_old_disks_and_a_returner.py` |
| Half of a cell is missing after a power loss | The voters are reverted to before their shard moved there | `TestOldDisksReviveNoShard`, with "moved" and "a running cell" |

These checks now revert in place, by keeping the directory and the manifest's file. With `COPIES=1` they use copies.

**Replaced machines** were awaited since only the planner gave one up, after a minute, and never while a shard had no leader. Having it do so at once would also move the majority of clocks, and end an upgrade's wait.
Each node now keeps its own list. A first form compared addresses only within the cell, and failed since wiped machines had joined the other one.

## An orderly stop and a crash

Three wishes conflict: a stop is never worse than a crash, a zone may stay away after a stop and a reboot, and a reverted disk is safe.
If three voters may restart on their marks while all else is off, they can save a write. Revert one to its stop and reboot all, and it has the same disk and the same witnesses as after a plain reboot.

| Option | Result |
|---|---|
| Keep the mark beside the record, as in the prototype | One reverted disk loses that write |
| Delete stop records | About 400 lines fewer, and a stop is exactly a crash. But every reboot, and every restart of a container, becomes a power loss |
| Keep the mark in a cell of five, if every voter is expected back | It was built. `five_stop_in_turn_then_zone.py` still failed, since its shards have shrunk by then, and need a record for a reboot |
| Name a needed voter's fellow voters as its witnesses | It helps only if all its shards have the same two |
| Of four witnesses, ask two of a restart and all four after a reboot | It landed, and a model tester showed the price: five machines, two rebooted after `SIGUSR1` and one lost, served nothing. That had been promised |
| **The same, but only after `SIGTERM`** | Chosen. Each signal keeps what 0.9 promised of it, and a slow shutdown of five is no longer worse than a crash |

Once half of a cell has been stopped in turn, the rest also name those. Nine machines then outlast a zone, which they did not.

A stop remains worse than a crash in three cases, all without a reboot. Five machines got `SIGUSR1`, and two stay away. A cell of three loses one. Or most of a node's witnesses die while it is stopped, and its shards need it.
`TestTermFourOfFiveReturnFromSIGUSR1` and `TestTermARestartWaitsIfMostOfItsWitnessesDieMeanwhile` show the first and the last.
Witnesses that had died just *before* the stop were named too, which is the likely cause of [one shard that stayed down](bugs/shard-stays-down-after-two-histories.md). A node now probes its cell at the signal.

## A silent voter that was dropped

Seed 10237 of 0.9 lost a majority within the promise. A leader dropped a silent voter just as a second died and a third lost power. The first returned and committed the step, which left two sure voters of four.
A step that leaves fewer voters now waits for its new majority to answer. `TestNoSilentVoterIsDroppedWithoutAMuster` plays it.

## Clones that nothing tells apart: no term, and not fixed

A row may become a term only if one Valkey does the same, or no copy is left. Half of this one does. While the originals are off, the clones serve old values, as a Valkey does on a snapshot.
But when the originals return they follow the clones' leaders, and overwrite their last entries. A Valkey's original keeps its file. So the row stays a known issue.

One original cannot see the difference. After a power loss the commit of a shard's last write is on no disk, so that write looks just like an entry that a true election has rightly left out. These were weighed, on paper:

| Option | What it would leave |
|---|---|
| A revival names the entry after its log's last write, and not its own | The last write, whose commit no disk has. The row would only get narrower |
| It also names the end of the log on which every voter elected, and no write is taken until it is listed. A voter with a later write has then been cloned | Elections by four of five, and a first leader that dies before it lists. It needs new fields in a record whose form 0.9 has fixed |
| Twins compare the batch of the log that each started from | Clones that have restarted since. Every doubtful replica would have to put off a revival until its node knows that it has no twin, which slows each return from a power loss |
| Hold an overwritten tail back until a majority has compared tails | Nothing, but it is a new round of agreement among replicas that have no leader, and whose ids lead to their twins |

Each of the first three adds a special case and leaves the row. The fourth looked like the only whole fix, but [a later attempt](clones-and-the-last-write.md) shows that it is not enough. The fault needs clones of a whole cell, on machines with the same DMI id, network card and volume ids, and no `--cloud`.
