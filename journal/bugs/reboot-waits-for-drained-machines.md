# After a rollout, a reboot waited for the drained machines, under a healthy status

**Found by** a model tester, on real processes (`reboot_waits_for_drained_machines`). Release 0.9 served.

**How it showed.** Eight of sixteen machines were drained and stopped. The others rebooted, with no time daemon. Nothing was served for 63 s, or for good if one more stayed away. The status called every shard healthy.

**Cause.** Such a node takes a time only once it has heard most of its cell, and it counted the drained machines until the planner had given them up. The planner heard nothing of that wait.

**Fix.** A machine that is leaving counts only while one of the node's shards names it (`mayBringLaterTime`). A node that waits says so in its reports, and the status then counts the shards that it leads as unavailable, with the reason.

The tester proposed to leave out every leaving machine. But in a shutdown by `SIGTERM` all are leaving, and all keep their logs. The first few to return would take their own time, and the rest would move it on, and end new lifetimes early.

**Cost.** None for a cell that reboots whole. Drained machines that ran on for longer, return later and are most of the cell can move its time on, as replaced ones already could.

**Test.** `TestARebootWithNoTimeDaemonDoesNotWaitForDrainedMachines`, with a planted bug, and `TestAShardWhoseLeaderAwaitsTheTimeIsUnavailable`. The script now serves after 3 s.
