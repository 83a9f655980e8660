# A command that waited in its session outlasted its right

**Found by** a model tester, on real processes, on the way to 0.9. It came with the long waits of workers' commands.

**How it showed.** In an outage a worker's `SET` waited behind a fence, and a `BRPOP` behind an earlier write. Both ran 8 s after their user had lost the keys.

**Cause.** New rights were held only against the commands in the pipeline. One that its session had put off was added later, unchecked.
And a change counted only if it concerned what a script may do, so a waiting `FLUSHALL` outlasted `-flushall` too.

**Fix.** An op is checked again at the end of such a wait (`awaitWithRight`), and a blocking command before its first try. A job counts as forbidden after any change of its user's rules.

**Cost.** A script, a `ONCE` or a command such as `SCAN` gets `NOTAPPLIED` if its user's rights change just while it waits for its turn, even if they still allow it.

**Test.** `TestACommandInHandEndsWithItsRight`, whose three refusals failed before, and `command_in_hand_outlasts_its_right.py`.
