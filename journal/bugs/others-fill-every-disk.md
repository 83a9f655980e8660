# `DEL` fails when another program has filled the disks (open)

**Found by** a model-made test of storage.

**How it showed.** With no free byte on any of five disks, 768 and 2,067 keys with names of 500 bytes were deleted in two runs, and then `DEL` got `NOTAPPLIED`.
Every key could be read, and writes returned once the other program's files were gone.

**Cause.** A delete is a write. It needs the log, a checkpoint, and a merge of up to the shard's size before it frees anything. The node owns only its log's spare segments, and keeps the rest free by refusing its own writes.

**Fix.** None.

**What else was tried.** The store's reserve file of 64 MiB (`store/reserve.go`) was given up at any shortage, not only while a drop waits. The check then passed in 2 of 2 runs, and failed without it after 2,368 keys.
It was not kept, for reasons that were read from the code and not measured. The file is taken only with 128 to 512 MiB free, so a larger disk that fills at once has none. A later drop would find it spent. A program that is still writing takes that space too.
And where one disk is filled, it would turn an `ailing` machine, which its shards pass over, into one that lets them take only removals. The common case would pay for the rare one. That did not show in the one run with one disk of five filled: 20,000 keys were deleted, and then all of 200 new ones were taken.

**Cost.** None.

**Test.** `test/faults/others_fill_every_disk.py`, which is expected to fail.
