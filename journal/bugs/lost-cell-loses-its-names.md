# `recover` sometimes has no names for a lost cell (open)

**Found by** three runs of the tools' checks side by side, at `ef87b743`.

**How it showed.** In one, the plan listed the six lost machines only by address. The command changed nothing, and asked for `--lost-are-off` though it had a `--fence-command`.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** `test/faults/fence_command_gets_no_name.py` then ends without a verdict.
