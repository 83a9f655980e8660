# The scrub took away a backup's pace

**Found by** a model's reading of the code, and then shown by the test below.

**How it showed.** With nothing spare on the link, a backup sent 10 MiB in 10 s, and nothing once the scrub had asked for a turn.

**Cause.** The scrub has the class of backups, and each of its turns set that class's pace to its own: zero, or a merge's.

**Fix.** The scrub has a meter of its own.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestTheScrubLeavesABackupItsPace` in `internal/core/scheduler`.
