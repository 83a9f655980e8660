# A transaction that committed as its shard parked kept its locks

**Found by** the work on [reads of a parked shard](parked-fenced-read.md), in a directed story.

**How it showed.** A transaction was prepared in a shard, the shard parked, and the home had decided to commit. The keys could not be read until the shard had three voters again.

**Cause.** A parked shard refused the commit, as it does any write. Its answer would have let the home forget a transaction whose rows were on one or two disks.

**Fix.** A sealed shard applies a commit that comes as an errand, and does not answer it. The prepare and the decision are both saved, so any survivor would come to the same rows.
The home repeats its errand, which is answered once three pools hold the log. A gateway's own commit is still refused.
Backups were thought to need a new rule, and do not. A commit that carries the cut has the shard keep a snapshot first. One that does not changes the shard's last step, which the backup checks at its end.

**What else was tried.** Nothing.

**Cost.** The keys stay locked until the transaction's patience is over. A backup that has already copied such a shard may start again. The entry is of an old kind, so it needs no new format.

**Test.** The story `committing_while_parked`, and `TestNoLockOutlastsParking` in the simulation. `TestABackupCanTellOfACommitInAParkedShard` checks what replicas show a backup after such a commit. No backup on real processes has met one.
