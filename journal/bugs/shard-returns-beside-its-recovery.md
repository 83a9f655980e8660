# `recover` gave a sound shard two histories (open)

**Found by** the simulation: seed 550 at `b9b9e56c`. Six fresh seeds had shown a milder form.

**How it showed.** Every machine lost power, and half of one cell was lost. `recover` rebuilt a shard of the other cell from its standby, while its five voters elected a leader. The shard halted for good.

**Cause.** Those voters [were waiting for the halved cell](orderly-reboot-waits-for-others.md), so the plan counted their shard as down. The recovery's fence took the lost machines out of that cell's count. It answered a few seconds later, which ended the wait.

**What failed.** In the milder form the chosen copy had taken part in the election, and refused the order. That was first taken for a harmless race, and the judge was taught to accept it. Seed 550 then chose a copy that had not. The judge's exception is gone again.

**Fix.** A node that is still waiting when it gets the fence goes on waiting, as it already gave up the claim of a graceful stop.

**Cost.** Such a shard is always rebuilt, though it might have returned by itself. If the command is interrupted after its fence, it must be run again with `--accept-data-loss`, or the nodes restarted. Its error advises waiting, which no longer helps.

**What is left.** A model reader found two gaps, and neither has been run. A node forgets this at a restart, so voters that restart during the recovery can still elect. And a node may begin to wait only after the fence.

**Test.** `TestAShardThatARecoveryWillRebuildDoesNotReturnBesideIt`, which failed before. It was not tried on real processes, and has no planted bug.
