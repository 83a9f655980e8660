# An original is off only until it has started

`TestACopyOfAWholeCellGivesWayOnContact` lets an original give way only if its copy was admitted while it was off. It noted that at each poll, for every original that was not running.

An original that gives way restarts as a new node, and is not running for 100 ms. The test then took it for off again, and overwrote its note with the copy's state at that moment.
That never showed while [such an original stayed](../bugs/original-outbids-for-ever.md). The note is now taken only until the original's first start. So a copy that is admitted later excuses nothing, which it could before.

**Second reading,** by a model that did not write the change: as strict. The same two conditions excuse an original, and the set of originals that count as off now only shrinks.
A smaller set passes "at most half are off" sooner, but only for an original that has not yet started while most have, which is the case that the test means to excuse.
