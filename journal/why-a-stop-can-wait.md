# Why a cluster with all its writes can still wait

Some shards wait after a whole cluster has restarted, though no write is missing. In a few cases an orderly stop waits where a crash would not.
A model went through each case, to end the wait or to prove it. This page has the proofs, which a second model checked.
The rule below shows only that one of each pair of starts must wait, and not which. The waits about time and about parking are not proved to be needed.

## One rule covers the stops

The terms promise that two disks of a shard may be reverted in place. Such a disk has the very bytes that it had before, and after a reboot nothing else on its machine remembers.

Stop a cluster, and take an image of each disk. Call a set of machines *P* if it may restart without a reboot, and save a write while all others are off. Call a set *R* if it may serve after a reboot while all others are off.

> Every P and every R must share three machines.

Suppose that they share at most two, and compare these pasts:

1. The cluster stops. R reboots, and starts.
2. The cluster stops. P restarts, and saves a write. The machines that are in both sets are reverted to their images. R reboots, and starts.

In the second, the other machines of R never ran, so every disk of R is as in the first. No memory is left, and the machines outside R are silent in both. So R does the same in both.
If it serves in the first, it serves without the write in the second, with at most two reverted disks.

After a crash, any three voters are a P. So every R needs all five voters, which is the wait after a power loss. A stop can make R smaller only by making P larger. It cannot be as good as a crash in place, and also better after a reboot.
The choice must be made at the stop, since the image is taken then.

| Wait | P | R that would be unsafe beside it | Second past |
|---|---|---|---|
| One of five stays away after a power loss | Any three, which simply went on running | Any four | `old_disks_long_absence.py` |
| One of five stays away after `SIGTERM` and a reboot. Or they are the last five of a slow shutdown | Any three, as after a crash | Any four | `TestTermFourOfFiveCannotTellARebootFromTwoRevertedDisks` |
| Five get `SIGUSR1` in turn and reboot, and the last stays away | The last three, which ran by themselves | The first four | `TestTermFourOfFiveThatStoppedInTurnCannotTellARebootFromTwoRevertedDisks` |
| A cell of two reboots | The two, with new machines | The two | `two_old_anchors.py` |

Three waits are worse than a crash. In each, R is what `SIGUSR1` promises, and so P cannot be what a crash allows:

| Wait | R, which is promised | P that would be unsafe beside it | Second past |
|---|---|---|---|
| Five get `SIGUSR1`, and two stay away. Or three of six do | All but one | Three voters | `TestThreeVotersThatRestartAloneAfterSIGUSR1RollNothingBack` |
| Three get `SIGUSR1`, and one stays away | All three | Two, with new machines | On paper |
| Most of a stopped voter's witnesses die | The voter, its witnesses, and two other voters that never rebooted | The voter, and the two remaining voters | On paper. Only the stopped voter is reverted |

**The attempt.** Letting a restart in place resume on two grants ends the first of those waits. In both sizes of cell the story then loses a confirmed write. That change is kept as the planted bug "a restart in place needs no more machines than after a crash".

**The other choice** is to give `SIGUSR1` a crash's P. Every reboot then needs all voters. A cell of five or six would no longer return from one without one machine, nor a larger cell without a zone. That [was tried](copies-never-elect.md#an-orderly-stop-and-a-crash), and broke a promise.

## The other waits

| Wait | The second past, which looks the same to the machines that run |
|---|---|
| Half of a cell, or a cell that shares shards, stays away after a reboot | The shards had moved there, and these machines were reverted together. The terms promise that such machines wait unless they had given up the absent ones (`TestOldDisksReviveNoShard`) |
| Three machines in three pools, which joined since these disks last ran, stay away | The same, with the shards on those three |
| The last machine of a slow shutdown stays away | It was a wave that spared that machine. The shards parked on it, and have since gained new machines behind a cut |
| A shard loses the voter that it parks on | That voter got the last acknowledgement, and is only cut off. [No further round helps](bugs/parked-then-one-fault.md), since some message is always the last |

The two about parking hold only for voters that have rows. Voters without rows could keep a majority on the machines that stay, and were not built.

**No proof: the wait with no time daemon,** where half of the cell stays away. The absent machines may have a later time, but that puts only lifetimes at risk.
A shard could refuse just the commands with lifetimes, or shift its lifetimes when the halves meet. Neither was tried, so this wait is an open bug.
