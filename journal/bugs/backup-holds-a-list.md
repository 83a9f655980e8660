# A backup held a whole list in memory

**Found by** a model's reading of the documented limits, and then shown by the test below.

**How it showed.** To export a list of 32 MB took 37 MB of memory, for each shard under way.

**Cause.** No row of a list, or of a hash with expiring fields, can be read by itself, so the exporter gathered all of them as they passed.

**Fix.** It looks them up in the shard's temporary file, through a cache of 8 MiB.

**What else was tried.** Nothing.

**Cost.** Those rows are read twice.

**Test.** `TestAnExportHoldsNoWholeList` in `internal/redis/command`.
