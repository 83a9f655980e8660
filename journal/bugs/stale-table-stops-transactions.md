# A machine that was off during the upgrade lowered the format

**Found by.** A model-made test of the upgrade to this release.

**How it showed.** A machine was off while an old one was reclaimed and the format rose. Ten minutes later it started with the new release. For 64 s every command across tags was refused, and keys stayed locked (test/faults/upgrades/stale_table_stops_transactions.py).

**Cause.** A node's format was the least of its table, and so could fall. The returning machine's table brought back the record of the old one, which the cell had forgotten.

**Fix.** A node's format never falls. Only an old machine that has answered it, and still does, delays a rise. An unknown record of an old release enters the table as `gone`.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestTheFormatNeverFalls` in `internal/core/node`.
