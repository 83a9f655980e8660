# The autoscaler ended machines that had been filled again

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Twelve machines that were `gone` came back while a round placed its orders. The planner filled them, the autoscaler ended nine, and 16 of 48 shards lost their majority.
The same befell a machine whose drain was called off while AWS was slow.

**Cause.** "It is empty" was a fact of the past by the time the cloud acted. Nothing kept it true.

**Fix.** The cluster retires a machine before the autoscaler looks: see [the decision](../retiring-machines.md). A seed is now ended only if an operator has drained it.
At first that spared only live seeds, and a tester of the fix saw one ended 62 s into its reboot (`autoscaler_ends_a_rebooting_seed`). So a seed that is dead for good gets its replacement, and stays until an operator ends it.

**Cost.** A round with removals asks for the status twice, and rewrites the atlas's row of each cell that it retires in. Below format 9 nothing is ended. A name cannot be used again for 15 minutes. None of that was timed.

**Test.** `TestAMachineThatComesBackIsNotFilledBeforeItIsEnded`, `TestASeedThatRestartsIsNotEnded`, and the simulation's `TestARetiredMachine…` with three planted bugs.
The checks are `autoscaler_ends_machines_that_came_back` and `autoscaler_ends_a_machine_whose_drain_was_cancelled`. The second took a refused `drain --cancel` for a failed set-up, and now allows that refusal.
