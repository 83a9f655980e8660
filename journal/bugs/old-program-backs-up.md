# An old program's backup lacked tokens, and had wrong lifetimes

**Found by** a model tester, on real processes.

**How it showed.** The command of 0.7 backed up a newer cluster, and exited with 0.

**Cause.** It passes over rows that it does not know, and nodes did not ask what it reads.

**Fix.** A request for a backup's rows names the newest format that the program reads. From format 7, a node refuses one that is behind the cluster.

**Cost.** The command of 0.8 is refused too at format 7, unless the nodes move the data, since its requests look the same as those of 0.7. For that reason 0.7 is not refused at format 6.

**Test.** `TestNoRowsGoToABackupByAnOlderProgram`, and `test/faults/upgrades/old_tool_backs_up.py`.
