# A script across cells went by the wrong cell's time

**Found by** a model tester's histories, on real processes.

**How it showed.** One of two cells was founded by wall clocks that were an hour ahead. A script's locks of 3 s lasted 3,603 s in the other, and a script that read live keys of both got `NOTAPPLIED` each time.

**Cause.** Shards with the same lead were taken to have the same running time, and all got the latest.

**Fix.** Their times must also differ by no more than the fetching took, and 250 ms. The gateway sends that age as one more number in `_run`, which 0.8 passes over. So the fix needs a new gateway and new nodes, and no format.

**What was weighed.** Naming each shard's cell in the image. Gateways of 0.8 parse images, and would fail on that. Cells whose times agree would also stop sharing one, so a `RENAME` between them would move `PEXPIRETIME` by the time between two fetches.

**Cost.** None was measured. Cells that differ by less than that bound still share a time, so a lifetime can be that much longer.

**Test.** `TestAScriptTakesNoOtherCellsTimeThoughTheirLeadsAgree`; `test/faults/clocks/script_takes_another_cells_time.py`.
