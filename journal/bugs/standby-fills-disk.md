# Building a standby filled the voters' disks

**Found by** a model-made test of the third release on real processes.

**How it showed.** While one was built, 22 to 41% of new keys were refused (`test/faults/space/standby_fills_disk.py`).

**Cause.** The log that was kept for it was let go only after the machine was full. Its snapshot also held tables that a merge had replaced.

**Fix.** Both give way before the machine is full.

**What else was tried.** See [log-under-a-copy.md](../log-under-a-copy.md#for-a-standby).

**Cost.** On cramped disks a standby may be dropped, or copied twice.

**Test.** The stories `spool_on_a_cramped_disk` and `spool_for_a_standby_gives_way` fail if the leader or a follower goes on spooling. `TestRoutineSnapshotsEndBeforeAMachineIsFull` fails if the snapshot goes on.
