# Files that lacked keys were imported as whole (open)

**Found by** a model tester, on real processes (`test/faults/import_beside_a_resharding.py`). Too few files and a renamed base were known.

**How it showed.** Keys moved between two masters while their files were taken, and were in neither. The import exited 0 without 3 to 12 of 60,000.

**Cause.** A file says neither which slots its server owned, nor that one was open. The import guessed from long runs of empty slots.

**Fix.** Several files, or one that marks itself as a shard's, need the source's number of keys (`--keys`), and must hold at least so many. Two of a cluster's files with keys of one slot are refused. `--partial` is the operator's word to go on.

**Cost.** One more step, and a script that imports a cluster's files must change.

**Still so.**
- Keys that expire between the files and the count can hide as many missing ones. Requiring equality would refuse every source that has lifetimes.
- One file of a cluster of Redis 7.2 or earlier has no mark. A replica's renamed base of a log is the very snapshot that it was sent. Without `--keys` both pass, though the import now prints the data's date.
  Requiring `--keys` of every file was weighed. It would break every import, and still pass a base whose later writes added no key.

**Tests.** `TestFilesOfShardsAreWholeOnlyByTheSourcesCount`, that script, and `TestOpenBugARenamedBaseOfALogPassesForASnapshot`.
