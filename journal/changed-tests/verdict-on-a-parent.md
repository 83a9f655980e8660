# The planner's verdict on a parent is now arranged

`TestAPlannersVerdictOnAParentLeavesTheChildItsVoter` waited for the planner to remove a cut-off member from the parent, and relied on the child keeping it a moment longer.
When both removed it at once, the test passed on a fresh copy, and its plant was caught in only one deal of four.

It now orders the parent's removal itself, holds all copies, and also requires the child's replica to be the old member. The plant is caught in eight deals of eight.

**Checked** by a model that did not write the change, by reading: stricter. The planner no longer gives the order, but the test still awaits the removal, and asks for more afterwards.
