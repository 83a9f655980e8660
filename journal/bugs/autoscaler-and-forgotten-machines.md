# A dead machine that the cluster had forgotten blocked its pool (open in part)

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A pool's only node crashed, and its instance ran on. A new planner had never heard of it, so the autoscaler took it for one that was booting. The pool stayed empty.

**Cause.** A newcomer is not told of machines that are `gone`, and every node forgets them after ten minutes. An unknown machine counted toward its group's size for good.

**Fix.** After `--dry-after` such a machine gets one replacement, and the log names it.

**What is left.** It is not ended, and so costs money until an operator acts. To end an unknown machine would also end a node that runs under a wrong `--name`.
To teach newcomers the gone machines would make a start wait for them (`node/hearing.go`). Their names could go in the atlas instead, which was not tried.

**Test.** `TestAMachineThatTheClusterHasForgottenIsReplacedAndNamed`. `autoscaler_forgets_a_dead_machine` still fails, since it also wants the machine ended. Its mock now has the module's label.
