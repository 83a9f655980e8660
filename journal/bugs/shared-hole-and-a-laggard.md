# A shard stayed down with one hole in four replicas, and the fifth behind (open in part)

**Found by** a model, in the simulation, while it wrote `TestAMendWaitsForASourceThatIsBehind`.

**How it showed.** With checkpoints at 256 bytes and values of one byte, the shard was unavailable two minutes after the faults had ended. The sound replica could never mend the others, so writes in the hole that it lacked were lost.

**Cause.** There were two.

1. A damaged leader hands over to any equal, and each request that met the hole made it do so. Two damaged replicas passed the lead to and fro, 2,785 times in 50 s. Each term added an entry, and none lasted long enough to catch the fifth up.
2. Replicas forget the log that a laggard lacks once a snapshot is cheaper. But no damaged replica can give one, and a patch must be as late as the rows that it mends.

**Fix.** A damaged replica keeps all its log until it is mended, unless its disk is cramped (`replica/catchup.go`). Damage makes it give the lead away at most once a second (`replica/transfer.go`).

**What else was weighed.** A damaged follower could refuse the lead. But when all five have different holes, only a change of leader lets every key be written.

**Cost.** A shard that cannot be mended spools its log until the disk is cramped. A write that meets a hole may wait a second for another leader.

**What is left.** If the log had passed the sound replica before the damage was found, no disk has the writes to the hole in between.
`TestOpenBugAHoleInFourReplicasLosesWhatTheFifthMissed` shows it. No repair can help then, since every copy that was ever made is destroyed. To keep the log until every voter has it would let one silent machine fill all the disks, and a write is saved with three copies, not five.

**Test.** `TestDamagedReplicasKeepTheLogForTheOnlySoundOne` and `TestDamagedReplicasDoNotHandTheLeadRound`, each with a planted bug. It was not played on real processes.
