# A shard died under a leader that could not reach the last machine

**Found by** [an independent, model-made test of waves](../waves-review.md).

**How it showed.** All five machines got 30 s of notice. The only other machine was cut off from four of them. In two runs of three, 7 of 20 shards had no copy afterwards, though the fifth voter could reach it throughout. `ce999f9` lost 14.

**Cause.** The idle machine becomes the planner for the fifth voter, and takes no relay from the others, since it hears too few. Those turn to a doomed machine. In the one recorded run none of the four planned, and the fifth had stood down.
So a shard moved only if the fifth voter led it. In the simulation, a shard under another leader kept its first configuration to the end, and a shard under the fifth was copied and parked.
A follower [salvaged](../last-copies.md) only a shard without a leader.

**First fix,** since replaced. A machine that hears only doomed ones says in its record when the last of those ends. A doomed follower that hears a later one is a *carrier* for the last 30 s of its notice (`replica/carrier.go`).
The leader takes no writes, and the carrier salvages the shard to machines that the leader cannot reach. No planner has a part in it. The log stands still, and the leader cannot have the copy deleted, so it is sent once.
A leader that hears any machine without a notice does as before, so no heavy wave changes, nor one in which it hears a voter that stays.

**What else was tried.**

| Attempt | Result |
|---|---|
| Passing the lead round, with all doomed voters as equals | Three runs lost 13, 0 and 16 shards. Why was not traced. The guess that the planner orders nothing under the fifth voter is wrong in the simulation |
| Salvaging every replica that no member outlasts | Not built: a leader that saves writes has the copy deleted, so in a heavy wave it would be sent again and again |
| Stopping writes while the carrier answers | The check held 3 runs of 3. But where the carrier went 10 s before the others, writes went on and died, in 3 seeds of 3 |
| Stopping them while it is a member | 1 seed of 3, in which it was replaced by another doomed machine. So the stop is the machine's, and outlasts the carrier |

**It still lost shards.** Reading the code showed two ways, and the simulation then did. A leader that heard a full machine got no carrier (3 seeds of 3).
A copy of 22 to 90 s, with two minutes' notice, began too late (2 of 3). The cause was one: the follower guessed from the leader's record why no copy was made.

**Fix.** Nobody asks why. While a shard's majority and its leader are doomed, each doomed replica *offers* a salvage (`replica/carrier.go`). The receiver decides (`node/offers.go`).
It takes an offer that has stood for 2 s in which no leader ordered a last copy from it. In a heavy wave every machine with room has such orders, so offers take no link or room from the planner's rescues.
Its request for the copy makes the shard *carried*. The members tell each other, any leader among them stops writes, and the copy opens a second later. The record's `Reach` and the 30 s are gone.

| Attempt | Result |
|---|---|
| Offering to every member that stays, which ignores it while it hears its leader | The offers filled the one survivor's link, and all 300 shards of `TestEveryShardParksInTime` lost their majority. Now a voter gets one only after it has asked for a leader |
| Offering the whole log each time | An entry that only moved the time had the shard copied again, in 6 runs of 9. Now the leader says where its last write is |

**Cost.** A carried shard refuses writes as busy until a member that stays has caught up. If none does, it needs `recover --accept-data-loss`. A copy starts about 3 to 4 s after the notice.

**Test.** The four tests in `detsim/carrier_test.go`, `TestAnOfferIsTakenOnlyWhileNoLeaderUsesTheMachine`, planted bugs, and `test/faults/waves/leader_cannot_reach_the_last_machine.py`.

**A third way.** With [teams](../teams.md) the check lost confirmed writes in 3 runs of 12. The idle machine had been made a learner by the one leader that reached it, which then handed over.
Its replicas heard nothing of that, took that machine for their live leader, and ignored every offer. Now only a replica of the offered log's term does.
`TestTheLastCopiesLeaveToAMachineWithStaleOnes` lost writes in 14 seeds of 150 before, and in one after, in which no holder of the shard could reach that machine.

A *voter* with that false belief was offered nothing, since it never asked for a leader, and a node checks only one replica a second. With 120 shards that lost writes in 12 seeds of 12 of `TestTheLastCopiesLeaveToAVoterThatWaitsForAFormerLeader`.
Now a former leader tells the members that stay of the new term, and 30 seeds of 30 hold. Having every doomed follower do so cost 39 of 300 shards their majority on a thin link.

**A fourth way,** found by reading: nobody told that voter if its former leader had left the shard. `TestTheLastCopiesLeaveToAVoterWhoseFormerLeaderHasLeft` lost writes in 11 seeds of 12.
The cause was that the voter relied on being told, once, by one machine. Now it asks. While it outlasts its shard's majority, it has a quiet leader show itself every four seconds, and the former leader's message is gone.
A shard that is being parked or moved is not quiet, so thin links carry nothing more for it.

A voter that then found no leader asked only the members that it knew, and the one machine that reached it might have joined since (3 seeds of 3 of `TestTheLastCopiesLeaveByAMemberThatTheLastVoterDoesNotKnow`).
So it also asks a few other doomed machines that it hears.
