# An incremental backup inherited a damaged file, and exited with 0

**Found by** a [model-made review](../queues-and-backups-review.md).

**How it showed.** One bit was flipped in the middle of a file of the first backup. The second exited with 0, and `restore` refused it as damaged.
So it would every later one, for as long as they borrow from that file.

**Cause.** A backup read only the digests at the end of each base. That shows a file that is missing or short, but not damage before them.

| Option | Why not |
|---|---|
| Check a share of the files in each run | Most runs would still exit with 0 on a backup that cannot be restored |
| Ask the storage for its checksum | That is the one that it noted at the upload, and a directory has none |
| **Check every base in full** | Chosen. A second backup still sends only the changes, but it downloads as much as a verification does, and takes about as long |

The reads from an offset went with it, and so did the digests' own checksum.

**Tests.** `TestTheNextBackupDoesWithoutADamagedBase` and `test/faults/backups/series_inherits_damage.py`.
