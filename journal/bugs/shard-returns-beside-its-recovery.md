# `recover` gave a sound shard two histories

**Found by** the simulation: seed 550 at `b9b9e56c`. Six fresh seeds had shown a milder form.

**How it showed.** Every machine lost power, and half of one cell was lost. `recover` rebuilt a shard of the other cell from its standby, while its five voters elected a leader. The shard halted for good.

**Cause.** Those voters [were waiting for the halved cell](orderly-reboot-waits-for-others.md), so the plan counted their shard as down. The recovery's fence took the lost machines out of that cell's count. It answered a few seconds later, which ended the wait.

**What failed.** In the milder form the chosen copy had taken part in the election, and refused the order. That was first taken for a harmless race, and the judge was taught to accept it. Seed 550 then chose a copy that had not. The judge's exception is gone again.

A first fix had a node go on waiting if it waited at the fence. A model reader found two gaps: a restart forgot that, and a node could begin to wait after the fence. On real processes the first gave the milder form.

**Fix.** A node that still waits takes its disk for old, just as if a witness had said so. That is stored, and holds for each replica until a leader admits it. It does so at the fence, and again at the inspection that the rebuilds go by (`Inspect.Binding`),
which it answers only once that is stored. A node that has just started answers it only after its cell has had its say. The same inspection gives up a claim that began after the fence.

**What else was weighed.** To rebuild from a voter where logs are equal, whose refusal then shows the election. But a standby's log can be the longest.

**Cost.** Such a shard is always rebuilt, though it might have returned by itself. If the command is interrupted after its fence, it must be run again: its error and the status now say so.
A rerun's refusal at first said that waiting would not help if no lost machine was unfenced. A model tester showed that to be false while another cell is merely away (`recover_says_that_waiting_will_not_help.py`), so the one refusal now names both cases.
A node that restarts just before the last inspection holds it up for 1 s, or 10 s if no other cell answers. A node of release 0.8 never waits for other cells, and ignores the new field.

**Test.** `TestAShardThatARecoveryWillRebuildDoesNotReturnBesideIt` and the two `TestVotersThat…`, each with a planted bug. `TestOnlyTheInspectionAfterTheFenceBinds` covers the command.
`test/faults/recover/voters_restart_beside_recover.py` at first held the command up in its last inspection. That failed on `a5f2e37d`, and held on `9f7b2911`. The command has since gained a second census, which refuses that delay, so the check now kills it after its fence.
