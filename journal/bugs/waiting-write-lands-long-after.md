# A worker's waiting write overwrote a confirmed one, 20 s later

**Found by** a model tester, on real processes. It came with [the fix that lets workers' writes wait](workers-quit-in-a-stall.md), and was never released.

**How it showed.** A gateway was cut off for 20 s. Its clients closed, and confirmed new values through another. When the cut healed, all 20 were replaced by the old ones.

**Cause.** Each try had a fresh deadline, and the first after the cut came before the close had been resent.

**What failed.** Trying only while the client's kernel answers a keep-alive: still 20 of 20. A closed socket answers those too.

**Fix.** From the start of the wait, two keep-alives without an answer end the connection. A close that a longer cut has lost then no longer matters.

**What that left.** A second model tester paused the gateway's machine, and 19 of 20 values were lost. A gateway that stands still sends no keep-alives, and a worker's write was let wait on so that Celery would outlast such a pause.
Afterwards a client that waits looks the same as one whose close was lost. So such input is refused as any other's is, and a connection whose commands were waiting is closed.

**Cost.** A pause of the gateway itself, of about 3 s, ended Celery's and RQ's workers, as in 0.8, until [such writes waited for the close](workers-quit-at-a-paused-gateway.md). A worker that is cut off from its gateway for 3 s during an outage loses its connection. A proxy in between answers for its clients.

**Test.** `TestASoundedClientIsHeardOrLost`, `TestAWorkersWriteIsNotTriedWhileItsClientIsCutOff`, `TestAWorkersWriteDoesNotLandJustAfterAPauseOfItsGateway`; `test/faults/late_writes/waiting_write_lands_long_after.py`, `paused_gateway_lands_old_writes.py`.
