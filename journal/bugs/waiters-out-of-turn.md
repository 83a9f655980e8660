# A later waiter took the first one's job, and `XREAD +` skipped entries

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** `BLPOP` waited, and then `BLMPOP` with `COUNT 10`. In up to 4 of 20 rounds the second took all of three jobs. `XREAD BLOCK` with `+` on an empty stream got only the last of three new entries.

**Cause.** Waiters that are called together race to the leader. And `+` was worked out anew at each try.

**Fix.** A further waiter is called only if all that it could take is there beside the earlier ones' share. Those still race for which job each gets. Once a stream has been found empty, `+` stands for its start.

**Cost.** A waiter that wants more than is left gets it one round trip later.

**Test.** `TestNoWaiterIsCalledThatCouldTakeAnEarlierOnesShare`, `TestAWaitForAStreamsLastEntrySkipsNone` and `waiters_out_of_turn.py`.
