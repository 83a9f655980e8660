# Large replies passed a gateway's limit on memory

**Found by** a model, in the [search for tests that fail by chance](../chance-failures.md). The test was then changed to avoid the case.

**How it showed.** Large replies arrived on several threads at once, for clients that did not read. The gateway held a few replies more than its limit, and refused small commands until some were read.

**Cause.** There were two, and the first search saw only the first.

- A connection looked at the shared total, and added its reply later. Another thread could find the same room in between.
- When a reply moved to the output, its bytes left the total and were added again a little later. Another thread could take that room too.

**Fix.** `claimRoom` looks and adds in one compare-and-swap, for the replies of reads and of writes. A move to the output changes the total once, by the difference.

**Cost.** None for small replies, which are still reported in steps of up to 32 KiB for each connection. A large one already took an atomic addition.

**Tests.** Without the fix, `TestRepliesThatArriveTogetherDoNotFindTheSameRoom` admits 20 MiB into 8, and `TestAReplyStaysCountedOnItsWayToTheOutput` sees 1 MiB of 3 counted.
The tests of `slowreader_test.go` end their calls at one instant again.
