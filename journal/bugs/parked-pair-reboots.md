# A cell of two machines does not survive an orderly stop and a reboot

**Found by** a model tester, on real processes.

**How it showed.** A wave left two on-demand machines, with every shard parked on one of them. Both got `SIGUSR1`, and were rebooted. No shard had a leader until `recover`. No data was lost.

**Cause.** A stop record needs two witnesses, so neither node left one. A lone doubtful voter never counts.

**Fix.** None.

**What was tried.** On paper, letting one witness do. Image both disks at that stop, let the shards grow again and take writes, and start both images where nobody answers.
The two have the same disks and hear the same as after the reboot. So that is [the loss by two old disks](old-disks-of-a-parked-shard.md) again, and only a record outside both machines could tell them apart.

**Cost.** The shards need `recover`.

**Test.** `test/faults/stops/parked_pair_reboots.py`, which is expected to fail.

**Since then.** It is a term, since two reverted disks see the same ([copies never elect](../copies-never-elect.md)).
