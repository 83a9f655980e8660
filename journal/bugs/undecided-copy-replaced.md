# A backup replaced the last copy of a shard

**Found by** a model's reading of the code, and then shown by the test below.

**How it showed.** In an outage a shard was copied without its part of an undecided transaction. If it was then lost and made anew, the backup or its `--resume` copied it again, empty.
No list named the first copy any more. Within one run its file was overwritten too.

**Cause.** The second copy was taken to be the better one, and got the first one's name and place in the list.

**Fix.** Before such a copy is replaced, the list that has it is set aside as `undecided-ID-N.json`, and the new one goes to a directory of its own.

**What else was tried.** On paper, comparing the two copies' log positions. A shard that was made anew can pass the old position.

**Cost.** Those shards are stored twice until the operator deletes the older files.

**Test.** `TestAnUndecidedCopyOutlivesItsReplacement` in `internal/ops/backup`.
