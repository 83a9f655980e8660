# A split shard travelled uncompressed, and was lost despite notice

**Found by** a model tester, on real processes (`split_shard_travels_uncompressed`).

**How it showed.** A hash of 110 MB was stored in 4 MB, and the planner counted 4. With 30 s of notice on 20 Mbit/s, each new machine received 40 MB of it, and none finished.

**Cause.** After a split both halves share their parent's tables, and so travel as rows. Rows were sent as they are. The half with the large key had next to no garbage, so no merge ever gave it tables of its own.

**Fix.** Two changes, each of which saves that shard.

- The sender makes compressed tables of a snapshot's rows (`table/stream.go`). At first they were one Zstandard stream, until [resuming a fetch](../resuming-a-fetch.md) needed tables. That also covers rows that no checkpoint has stored, and the patches of a mend.
  The receiver asks for it as snapshot format 4. Release 0.10 answers in its own format 3, so no cluster format is needed.
- A half that has over 4 MiB of rows is merged once, however little garbage it has. From then on it moves as its tables, at the speed of the link.

| Option | Why not |
|---|---|
| Count such a shard at its raw size | The count would be true, and the shard still lost |
| Send the shared tables with their span | The smaller half would send its sibling's rows. Backups and older nodes would have to learn to clip them |

**The same mistake elsewhere.** A store began each start without compression, until its node's first step. A merge in that time wrote a shard uncompressed. It now goes by the tables in its manifest.
The [count of a shard with garbage](full-fleet-stays-full.md) was wrong in both directions.

**Cost.** One more rewrite of the larger half after an uneven split. The sender now compresses those rows in the receiver's place, which was not timed.

**What is left.** Tables travel with their garbage, which is up to a quarter more than is counted while merges keep up. A sender of release 0.10 still sends rows as they are. The log is not compressed.

**Test.** `TestRowsTravelNoLargerThanTheyAreStored`, `TestTheLargerHalfOfAnUnevenSplitIsMergedToo`, `TestAStoreWithCompressedTablesCompressesFromItsStart`, and the script, in which each new machine now receives 5 MB.
