# A replica that had been set aside bore a child without a vote

**Found by** seed 705 of the simulation, on the way to 0.9.

**How it showed.** A new shard had no leader, though all five voters were up. Two were admitted, two had lost power, and the fifth was blank. No write was lost.

**Cause.** The fifth had been killed with the split in its log. The parent shard removed it meanwhile, so at its start it was set aside, which makes a replica blank. It then applied the split, and the child inherited that, though the child had kept it as a voter.

**Fix.** A child takes its parent's standing from before the removal, as a hollow one did already (`partingOf`). It is still doubtful. That standing is kept only in memory, so a further restart in between still leaves a blank child.

**A lead.** A model reader found no unsafe path, but one untested: a child that is born after its node's inquiry is never named in it, so it can give a doubtful vote though it too was removed.

**Test.** `TestAReplicaThatIsSetAsideBearsAChildThatVotes` failed before. The seed passes.
