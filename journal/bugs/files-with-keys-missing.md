# Files that lacked keys were imported as whole

**Found by** a model tester, on real processes (`test/faults/imports/import_beside_a_resharding.py`). Too few files and a renamed base were known.

**How it showed.** Keys moved between two masters while their files were taken, and were in neither. The import exited 0 without 3 to 12 of 60,000.

**Cause.** A file says neither which slots its server owned, nor that one was open. The import guessed from long runs of empty slots.

**Fix.** Every file that a server wrote needs the source's number of keys (`--keys`), since one shard of Redis 7.2 has no mark, and a replica's renamed base is the very snapshot that it was sent.
The files' live keys must be exactly so many. Two of a cluster's files with keys of one slot are refused. `--partial` is the operator's word to go on. An export has no settings in it, and needs no count.

Keys that expire between the files and the count could hide as many missing ones, and nothing tells when the count was made. So files that reach it only with expired keys are refused too, with the number in doubt, until the operator passes `--count-expired`.

**What else was tried.** Asking for a count only of several files, or of one with a shard's mark, and taking any number above it. That passed both files above.

**What cannot be told.** An old snapshot with today's number of keys has old values. The import prints its date.

**Cost.** One more step, and every script that imports a server's files must change.

**Tests.** `TestFilesOfShardsAreWholeOnlyByTheSourcesCount`, `TestARenamedBaseOfALogDoesNotPassUncounted`, `TestExpiredKeysDoNotMakeUpForMissingOnes`, and that script.
