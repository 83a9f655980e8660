# An undo of a large key barred every later undo

**Found by** a model tester, on real processes.

**How it showed.** An undo put back a list of 24 MB. To repeat it, or to undo other keys to the same time, was then refused for a gap.

**Cause.** A restored key of over 18 MiB does not fit one change of the feed, so its request was recorded as lost, with no key. An undo must know every key that has changed since its time.

**Fix.** Such a request has a record for each key that it changed, without the values. Its gap has a reason of its own. An undo passes that gap, since it needs only the names.

**Cost.** None.

**What remains.** It is still a gap for `changes` and for a restore to a later time, until the next base. A follower goes on without just that request's keys.
To ship the key in pieces as a restore builds it, every reader would need a place for half a key, and every base would have to hold those halves. `restore_of_a_large_key_makes_a_gap` is an expected failure.

**Tests.** `TestAWriteThatIsTooLargeAndCannotBeRefusedNamesItsKeys`, `TestAnUndoPassesAGapThatLacksOnlyValues`, and `undo_makes_its_own_gap`.
