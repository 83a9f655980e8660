# Pruning deleted strangers' folders, and running backups

**Found by** a model's review of the manual, which warned of both.

**How it showed.** A numbered folder that was put into a series after it began was deleted with all its files. A slow backup failed if a later one finished and `prune` ran.

**Cause.** A folder's number was all that pruning looked at.

**Fix.** It takes a folder only if that has the series' label, or has shards' files and no manifest, as earlier pruning leaves it. Within one it deletes only names that a backup writes.
A running backup keeps the time in a file, and is spared with the backup that it builds on.

**Cost.** A killed backup and its base stay for a day. Each backup writes two more small files. A backup that is paused for over a day can still be pruned, and then fails aloud.

**Test.** `internal/ops/backup/prune_test.go`, whose tests both failed before.
