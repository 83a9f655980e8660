# A machine that missed `standbys on` or `off` undid it

**Found by.** A model-made test of founding, recovery and the status.

**How it showed.** A machine was down during the command, and was then started a few seconds before the others. The setting went back, in both directions (test/faults/placement/standbys_undone.py).

**Cause.** Alone, it was its own planner and wrote the cell's row with its old setting. All fields of a row shared one stamp, and the latest won.

**Fix.** The setting has a stamp of its own, which only the command raises, and rows are merged field by field (`CellSummary.Merge`).

**What else was tried.** Nothing.

**Cost.** A new field in the atlas, written from format 3 on. A setting made before that is protected once the command is run again.

**Test.** `TestAMachineThatMissedTheStandbysSettingDoesNotUndoIt` in `internal/core/node`.
