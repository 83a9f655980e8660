# The repeat of a MULTI whose token was in doubt got a plain ERR

**Found by** a model tester of [the fix that caused it](repeats-got-other-replies.md), on real processes. No release had it.

**How it showed.** After a restore, the repeat of an applied order was told that its key could not be read, which says that nothing applied.

**Cause.** Two fixes met. A restore puts an error in the place of a token's reply, and a replay looked in that for the `OK` to move.

**Fix.** A record in doubt is replayed as it is. If only the second record is in doubt, the repeat gets the same error.

**Test.** `TestTheRepeatOfATransactionInDoubtSaysSo`; `test/faults/backups/doubted_multi_says_bad_row.py`.
