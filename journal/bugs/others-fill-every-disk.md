# `DEL` fails when another program has filled the disks (open)

**Found by** a model-made test of storage.

**How it showed.** With no free byte on any of five disks, 768 and 2,067 keys with names of 500 bytes were deleted in two runs, and then `DEL` got `NOTAPPLIED`.
Every key could be read, and writes returned once the other program's files were gone.

**Cause.** A delete is a write. It needs the log, a checkpoint, and a merge of up to the shard's size before it frees anything. The node owns only its log's spare segments, and keeps the rest free by refusing its own writes.

**Fix.** None.

**What else was tried.** Nothing was built. On paper, a file of ballast that is given up at a shortage. A program that is still writing takes that space too.
And where one disk is filled, it would turn an `ailing` machine, which its shards pass over, into one that lets them take only removals. The common case would pay for the rare one.

**Cost.** None.

**Test.** `test/faults/others_fill_every_disk.py`, which is expected to fail.
