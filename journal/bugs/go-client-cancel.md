# Go client: a cancelled write overwrote a later one

**Found by** a model-made test of clients and connectors.

**How it showed.** A program cancelled a `Set`, and without waiting for it set the key again. The old value won in 95 of 247 tries at 300 KB, and 3 of 3,886 at 100 bytes.

**Cause.** A write was given up only when its own goroutine woke. Its context was also checked apart from submitting it.

**Fix.** The client keeps its writes in flight by tag. Under one lock, each call checks its own context, gives up those on its tags whose contexts have ended, and is submitted (`client/giveup.go`).

**What else was tried.** At first every call looked at the writes in flight by itself. A model-made test of that fix had 10,000 goroutines on one key, and got 3,000 to 5,000 calls a second where there had been over 85,000
(`test/faults/libraries/go_client_crowd.py`). Sharing one look among the calls that wait for the lock gave 38,000 to 43,000, and the script still failed in one run of two. So a look at a crowd is now followed by a rest of 0.3 µs for each write.
On a busy machine three runs then had 60,000 to 62,000 a second on one key, and 86,000 to 93,000 on many.

**Cost.** One lock for each call, and a shared look at each write in flight on its tag, or at all of them for a call across tags.

**Test.** `TestNoCallOvertakesAWriteWhoseContextHasEnded`, `TestCallsThatArriveTogetherShareALookAtTheWritesInFlight`; `test/faults/libraries/go_client_cancel.py`.
