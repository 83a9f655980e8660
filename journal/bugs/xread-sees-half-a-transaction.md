# `XREAD` with several `$` returned half of a transaction

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** Each `MULTI` added an entry to two streams. 7 to 39% of replies to `XREAD BLOCK … $ $` had a transaction's entry of the first stream, and lacked that of the second.

**Cause.** The gateway read each stream's last id by a request of its own, one after another.

**Fix.** It reads them all in one transaction. Nodes of 0.8 refuse that, so it waits for format 7.

**Test.** `TestAWaitForStreamsPinsThemAllAtOneMoment` failed before. `xread_sees_half_a_transaction.py`.
