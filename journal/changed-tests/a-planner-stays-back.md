# A planner that has stepped back stays back

`TestAPlannerThatKeepsStandingStillStepsBack` required that such a planner plans again within a minute of running steadily.
In the full fleet that return was the fault: see [a starved planner](../a-starved-planner.md).

The test now requires that it does not plan nine minutes later, and does after ten. Its standstills, and the check after each, are as before.

**Second reading,** by a model that did not write the change: as strict. The promise itself has changed, and the test now bounds the return from both sides.
