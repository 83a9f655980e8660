# The log, and rows without a memtable

## The problem

Every write waits for a sync on three machines, so the sync's latency is the product's. In tests some fifty nodes share
one disk, and each is also writing and deleting tables while it takes in copies.

## How to write

Fifty files in one process, each synced about 180 times a second after a write of 1,200 bytes (one 4 KiB block with direct
I/O). "Busy" adds four writers that create, sync and delete files of 512 KiB. One run of 2 s each, on ext4 without a
journal, in a virtual machine.

| Method | p50 | p99 | p99, busy | CPU per sync |
|---|---|---|---|---|
| Append, `fdatasync` | 411 µs | 1,069 µs | 1,573 µs | 149 µs |
| Zeroed file, `fdatasync` | 385 µs | 815 µs | 919 µs | 198 µs |
| Zeroed file, direct, `fdatasync` | 322 µs | 777 µs | 964 µs | 122 µs |
| Zeroed file, direct, `O_DSYNC` | 288 µs | 693 µs | 1,102 µs | 112 µs |

Appending suffers most from neighbours, since each sync also writes the file's size. We chose the third row. The fourth is
as good within the noise, but with an explicit sync durability never rests on a flag, and the crash tests run the same code.
That weighed only the calls. With what blocking in them costs Go's scheduler, [a write in the background](waking-threads.md) won later.

Zeroing would double the bytes written, so segments are reused. They are small (1 MiB) to keep an idle node small, and are
not renamed: order comes from batch numbers, so moving to the next segment touches no directory. Padding each batch to a
block was rejected on arithmetic alone: 100-byte batches would make the log forty times its size. Batches are packed, and
the last block is written again.

## Torn or damaged

A batch is written only after the one before is durable. So a bad batch with any later header is damage, and a bad batch
with none is a torn tail. That leaves the loss of the newest segment, which has no later header. Each batch therefore names
the segment that comes next, and the log moves only to one that has been named.

## Rows

This and the next section are about the first release. Pebble has since given way to [tables for each shard](file-layout.md).

With Pebble's log off, an ingestion that overlaps a memtable can return before it is durable. Writing rows by ingestion
alone removes the case. The price is a sublevel of level 0 for each checkpoint. With 32 MiB checkpoints back to back
(220–260 MB/s) the depth reached 13 or 14, each byte was written 1.9 times, and a cached read took 11–14 µs.

- **A wrong guess:** that opening an iterator would dominate a read. At that depth a kept iterator took 13.8 µs and a new
  one 15.0 µs. The cost is the seek in each sublevel.
- **Small drops use tombstones.** An ingestion can excise only one span, so a wave of drops would not merge. This was
  reasoned, not measured. Spans of 8 MiB or more are still excised, to free their space at once.

## What the fault tests found

`TestPowerLossAtEveryFileOperation` reopens about 1,100 crash images, and passed as first written. Crashing while
*reopening* did not: Pebble creates a manifest and the marker that names it under one directory sync, and the test's file
system kept the marker alone, which read as damage. The store now syncs the directory as soon as a manifest is created.

A failed write to the manifest is fatal to Pebble, so a full disk is waited out below it, in the file system wrapper.

## Keeping the background writes

The crash tests ran only through the blocking calls, so the way that real nodes write was untested. Removing it would have cost [a fifth to a third more CPU](waking-threads.md) at light load.
Instead the system calls went behind a small interface, and the test that cuts the power at every file operation also runs against a model of the kernel. The model syncs only if the request says so,
and at random declines, fails for now, or writes one block of several. What stays trusted is that Linux honours the flag, as it is trusted to honour `fdatasync`.
