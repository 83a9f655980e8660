# A verdict rested on a ping from before the link healed

**Found by** seed 31400016273 at `e31ddf73`, where the check blamed a large value.

**How it showed.** A machine was taken for dead 0.6 s after the last fault had ended, while its frames were arriving.

**Cause.** Pings to a machine that does not answer thin out: each waits as long as all before it. A machine whose frames arrive gets ten timeouts to answer.
So the last ping could be half of that time old at the verdict, and a link that had healed since was never tried.

**Fix.** One last ping leaves a timeout before that verdict. It costs one ping for each probe that lasts so long.

**Test.** `TestNoVerdictRestsOnPingsFromBeforeALinkHealed`, which failed before.
