# A backup of a cluster that follows had halves of transactions

**Found by** a model tester, on real processes, also in 0.10. It takes no fault.

**How it showed.** Clients moved money between accounts in the first region. In backups of the second, and in `restore --until` from its own feed, the accounts did not add up. Each command exited with 0.

**Cause.** A follower gives each shard its share of a segment by itself. Its cluster is whole only between two segments, and neither a backup's cut nor a date knows where those are.

**Fix.** The tools refuse. A shard's copy says whether it was following at the cut, and a backup or an export then fails without `--accept-data-loss`.
A change in the feed says whether a follower has made it. A moment is refused if its latest change is such.

**Another way** is to pause the follower between two segments while the cut is announced. It needs a handshake with a process that may be dead, and another for a follower of Redis. The source's own backups have the same data.

**Cost.** A cluster that follows has no scheduled backups, and its own feed gets no new base until the cut-over. `changes` still reads that feed.

**What is left.** Below cluster format 9 the changes are not marked, and nodes of 0.10 do not mark their copies. A third region that follows such a feed, and is cut over by force, can have half of a transaction.

**Test.** `TestAClusterThatFollowsIsNotBackedUp`, `TestNoMomentLiesAmongAFollowersChanges`, `followers_backup_has_half_a_transaction`.
