# A move out said that the server had every write, and compared nothing

**Found by** two model testers, on real processes. The second way was known from reading.

**How it showed.** The server evicted keys, and was restarted with more memory. The cut-over exited with 0, with 1,770 of 4,000 sessions missing. A command that the server refused inside `EXEC` was likewise forgotten if the export was killed just then.

**Cause.** The cut-over trusted a counter that begins anew in each process, and a second write that need not happen.

**Fix.** It compares every key while writes go on, and then the keys that the feed names since, until few are left. It compares those last ones once writes have stopped. It holds one connection throughout, so a restart fails it, and so does an eviction.
If a key differs, the next export loads all keys again. Before it stops the writes it also tries each command of its script on the server, and a write to the feed's place.

| Option | Why not |
|---|---|
| Refuse any policy but `noeviction` | It refuses ElastiCache's default, and covers one cause |
| Compare the counts of keys | The server expires strings by itself, and a refused edit changes no count |
| Compare every key while writes are stopped | A move in gave that up: 18 s for 600 MB |

**Cost.** The command reads all the data on both sides, and needs the export to be running meanwhile. That was not timed on a large cluster. A rerun after writes have stopped compares every key while they are stopped.

**What is left.** A key that is too large for `DUMP` is compared by its type, length and expiry, and the command says so. Fields that expire within ten seconds are not compared. A stranger's write to a key that has already been compared goes unseen.

**Test.** `TestAMoveOutComparesTheKeys`, `restart_hides_evictions` and `export_forgets_evictions`.
