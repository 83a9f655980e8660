# An original is off only until it has started

`TestACopyOfAWholeCellGivesWayOnContact` lets an original give way only if its copy was admitted while it was off. It noted that at each poll, for every original that was not running.

An original that gives way restarts as a new node, and is not running for 100 ms. The test then took it for off again, and overwrote its note with the copy's state at that moment.
That never showed while [such an original stayed](../bugs/original-outbids-for-ever.md). The note is now taken only until the original's first start. So a copy that is admitted later excuses nothing, which it could before.
