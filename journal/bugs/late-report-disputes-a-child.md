# A late report halted a new child for good

**Found by** a model-made sweep of the simulation, in the seeds 17995091741666 and 17995100973133 at `0b9cb8f1`.

**How it showed.** After a split amid late frames the child had "two histories", though no disk was old.

**Cause.** Until a child's leader reports, the planner gives it the parent's last configuration, at the new depth. A late report of that parent has the same version at a lesser depth, which is the mark of a dispute.

**Fix.** Only a child that its own leader has reported is compared with its parent. Both seeds pass with that change alone.

**Cost.** None.

**Test.** `TestALateReportFromBeforeASplitDisputesNoChild`.
