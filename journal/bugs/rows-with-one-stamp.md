# A new cell stayed in two halves

**Found by** a sweep of the simulation: seed 17995100973225 at `0b9cb8f1`.

**How it showed.** Six machines began a cell just after the seeds had died. They formed groups of two and four, each with its own planner, and had not met 18 s later.

**Cause.** Parts of a cell find each other through its row in the atlas. Both planners wrote theirs in the same millisecond, which is likely, as they had joined together. Nodes compare only stamps, so each half took the others to have its row.

**Fix.** A planner's query names its cell. A node whose row for that cell has the same stamp, and does not name the planner, raises the stamp. That row then travels as usual.

**What was tried.** On paper, random stamps, which only make a tie rarer.

**Cost.** A few bytes in a planner's query. Earlier releases ignore the field.

**Test.** `TestHalvesOfACellMeetThoughTheirRowsHaveOneStamp`, which failed before.
