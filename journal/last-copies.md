# The last copies of a shard

## Problem

Only a leader ordered copies, so a shard without a majority was never evacuated. With three voters killed and 30 s of notice for the other two, `recover` found no data at all,
although three idle machines had run throughout (`test/faults/waves/last_copies_leave.py`).

The same gap made a guess dangerous. When every machine has a deadline, a shard can park on its last voters, which is right in a wave, or keep all five, which is right in a shutdown.
The leader guessed from the gaps between deadlines, and a wave that was taken for a shutdown lost its cell's data (`wave_of_signals.py`).

A third loss was of majorities. Doomed voters were demoted only where fewer than three stayed. With exactly three, each was needed as one of five, and one crash stopped the shard until `recover` (`two_notices_then_a_crash.py`).

## Salvage

A doomed machine hands each replica that no leader will move to machines that outlast it (`replica/salvage.go`). It sends the same order, and the receiver uses the same queue and transfer, as for any copy.

| Question | Chosen | Otherwise |
|---|---|---|
| What is the copy? | A blank replica with the id `Salvaged`, which every configuration counts as removed. The rules for removed replicas then keep it, show it to `recover` and delete it | A store of its own would have needed all three again |
| When? | When no majority answers, it has heard no leader for 2 s, or [its leader leaves a machine with room unused](bugs/leader-cannot-reach-the-last-machine.md) | The prototype had only the first. A majority of doubtful voters answers, and elects nobody |
| The unapplied tail | It goes inside the state, and is stored with the rows in one step | The prototype had none. A follower often has not heard that the last saved write has committed: with the tail left out, `TestTheLastCopiesAreSalvaged` loses it. Applying it at the source would make a snapshot of entries that may never commit |
| To whom? | The latest deadline. Then a learner, which has a copy or one on its way, then any other machine, and a voter last. Hints count for nothing | The prototype took only machines without any notice, and never tried a second one |
| If only voters are left? | One whose log is shorter takes the copy and keeps its id, term and vote | Making it blank is plainly safe, but in a shutdown it would cost shards their majority. Leaving it alone loses a saved write that it lacks |

A voter takes a copy only if it has not passed the term of that copy's last entry. The copy is then just what that term's leader could have sent it, late. A first draft allowed any later log. That is safe too,
but a leader of a later term could have counted entries that the copy replaces, and Raft never goes back before those.

The sender also probes the machine that it has chosen, since verdicts spread slowly when most neighbours are dead too. In 150 runs of `salvageInAPartition`, which waits up to 3 s, that raised the salvages that ended in time from 98 to 115.
It gained nothing where 65 of 67 machines died at once: the copy arrived after 6.7 s either way. In 500 runs of that story, 154 had a member take an unapplied tail before its shard's majority returned, and every history was linearizable.

### One receiver was not enough

An independent, model-made test of the first version lost whole shards in four ways.

| Check | What happened | Now |
|---|---|---|
| `salvage_keeps_one_copy` | Both survivors chose the same machine, so two copies became one. One more crash lost 7 of 16 shards | The order goes to three machines, in other pools where possible |
| `salvage_heir_cannot_fetch` | The chosen machine answered but could not connect, so it never refused. 3 of 16 were lost | The same. No confirmation or timeout is needed, since a machine that has the copy ignores the order |
| `salvage_finds_no_room` | Every machine refused for room, while another shard kept five copies | The holder tells the planner, which has spare copies give way on one machine (`planner/shelter.go`) |
| `salvaged_copy_stays_behind` | A copy that was no member moved only if no majority answered. Three voters on old disks did, and elected nobody | It moves unless a leader has lately answered it. So the copies that a parked shard keeps on doomed machines still take no link from its rescue |

Further copies start a second apart, rank behind every shard's first, and are refused by a machine that is three quarters full. Otherwise they would take the room of a last copy, and no planner could have them give way.
Having each machine that refuses make room was not built: a holder asks them all, so all would drop copies for one shard.

## No guess about shutdowns

| Rule | Wave of signals | Shutdown |
|---|---|---|
| Guess from the gaps (`ce999f9`) | Data lost if the gap is under 5 s. Heals by itself if it is longer | Shards stay down if the gap is longer, and some in any loop |
| Always park | Heals by itself | Every shard needs `recover` after a reboot |
| Never park while no machine stays | Needs `recover`, and keeps its data | Returns by itself |
| **Park on a cloud's notice, and not on signals alone** | The same. A cloud's wave heals by itself | Returns by itself |

The last goes by what the node knows. A cell with one machine that has no deadline, such as an on-demand one, is never taken for shutting down.
No rule can serve both kinds of signal: up to the decision the two runs are the same, and afterwards each needs a majority that leaves the other's machines out.

The prototype's rule had a hole that its checks missed, since they wrote nothing near the deadline. A shard that does not park goes on taking writes, and its last voter may lack the latest.
So the leader still stops writes as if to park, and only leaves the members alone. With that planted out, `TestAWaveOfSignalsLosesNoWrite` lost a write, until [a later rule](bugs/writers-outrun-the-survivor.md) covered that run too.

## Demotion

A demotion gains something only if it lowers the majority. Four of five still need three, so only three that remain are worth it, of five or of four. It is an ordinary joint step, and writes do not stop for it.
Each write then needs all three, as it would have a moment later anyway. The cost is that reads go through the leader, since a quorum read needs four voters.
Silent voters alone are not demoted: most return, and a demoted one may be dropped and copied again.
