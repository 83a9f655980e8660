# An incremental backup inherits a damaged file, and exits with 0 (open)

**Found by** a [model-made review](../queues-and-backups-review.md).

**How it showed.** One bit was flipped in the middle of a file of the first backup. The second exited with 0, and `restore` refused it as damaged.
So it would every later one, for as long as they borrow from that file.

**Cause.** A backup reads only the digests at the end of each base. That shows a file that is missing or short, but not damage before them.

**What helps.** `restore --verify-only` names the file. Once that is gone, the next backup sends its records again.

**Why it is open.** To check each base's checksum is to download the whole backup in every run. That cost has not been measured. Checking a share of the files in each run would bound both it and the damage's life.

**Test.** `test/faults/series_inherits_damage.py`, which is expected to fail. Its control shows the remedy.
