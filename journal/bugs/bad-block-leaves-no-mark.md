# After a recovery beside a bad block, pruning deleted the last copy of the lost keys

**Found by** a model tester, on real processes (`prune_deletes_the_keys_of_a_bad_block`). Release 0.9 was right, since it gave up the whole shard.

**How it showed.** After `recover --discard-damaged`, backups and exports exited with 0 without the lost keys. Two rounds later `prune` deleted the backup that had them.

**Cause.** Only a shard that was recreated without any row was marked.

**Fix.** A rebuild that has lost hashes sets the same mark, and removes the row that says that an earlier loss was made good. Both are stored with the rebuilt rows, in one step.

The flags that `recover` prints cover only part of the shard, and must clear the mark. So the shard also keeps the hashes that it awaits, in a row of its own (`keyspace/lost.go`).
A restore takes its hashes off that row, a second recovery adds to it, and a child inherits it. A marked shard without the row awaits all its keys, so losing the row is safe.

| Option | Why not |
|---|---|
| Print the whole shard's hashes | The restore would revive every key of the shard that was deleted since the backup |
| Keep the hashes in the configuration | That travels in every report, and there may be 64 ranges |
| Keep them in the row that says "refilled" | Release 0.10 would read that as refilled |

**A wrong step.** The row first had the name of the row of a restore's leases. The unit tests passed, and every real restore was refused as malformed.

**Cost.** The row needs cluster format 9. During an upgrade, the printed flags restore the keys but leave the mark, and one backup needs `--accept-data-loss`.

**What is left.** A recovery from a sound survivor that may lack the last writes marks nothing, as in every release. Nothing says which keys those writes had.

**Test.** `TestNoBackupIsWholeUntilTheKeysOfBadBlocksReturn`, `TestARecoveryLosesOnlyTheKeysOfABadBlock`, and the script.
`recover_keeps_readable_keys` expected the whole backup. It now expects a partial one, and a whole one after the restore.
