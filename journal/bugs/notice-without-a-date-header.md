# A notice with no `Date` header was heeded late, or days early (open in part)

**Found by** model-made readings of the [fix for clocks that are back](notice-while-clocks-are-back.md).

**How it showed.** On a clock that was an hour behind, Azure's notice of 30 s counted as an hour. A `Redeploy` for next week emptied its machine at once, however right the clocks were.

**Cause.** Without the cloud's own time, a named time went by the machine's clock alone. Since that may be behind, no such notice counted as distant.

**Fix.** The driver cuts a notice to the longest of its kind: 2 minutes on AWS, 30 s for `Preempt` and 15 minutes for `Terminate`. Any other counts as distant if a time daemon vouches for the clock, and the running time agrees.

**What else was weighed.** Believing every distant date. Without a daemon it cannot be told from a near one on a slow clock, and to empty a machine early loses nothing.

**Cost.** Without the header, a `Preempt` that gives over 30 s is due early. A notice that is shorter than its kind's longest is still late by up to the difference, if the clocks are behind.

A notice of 20 s on a clock that is 100 s behind reads exactly as one of two minutes on a right clock. That proves only that a node must guess.
Where no time daemon vouches for the clock, it could take the shortest notice of the kind. That would park some shards which had time to move, and has not been built.

**Test.** `TestANoticeWithNoDateHeaderIsNoLongerThanTheCloudGives` and `TestADistantDateIsAHintWhereATimeDaemonRuns`. `TestOpenBugAShortNoticeWithNoDateHeaderIsHeededLate` shows what is left.
