# An old node that started for a moment deleted every standby

**Found by.** A model-made test of backups and upgrades.

**How it showed.** After the format had risen, an on-demand machine started once more with the old release. It stopped with the proper error, but by then 16 of 16 standbys were gone, and the cell's format had fallen (test/faults/upgrades/old_node_deletes_standbys.py). With 19472a2 as the old release, the fallen format stopped every command across tags for a minute (test/faults/upgrades/old_node_stops_transactions.py).

**Cause.** Its stored atlas was from before the rise, so it started. Its peers took it back whatever its formats, made it their planner and obeyed its orders.

**Fix.** A machine that cannot read the required format never plans, and stays `gone` once it is. Its frames are read only for a new record of itself, and are answered with the row that makes it stop.

**What else was tried.** Nothing.

**Cost.** One more lookup in the table of machines for each frame.

**Test.** `TestAnOldReleaseThatStartsAfterTheUpgradeChangesNothing` in `internal/core/node`.
