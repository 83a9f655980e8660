# A connection hung after TCP urgent data

**Found by** a model, in the [search for tests that fail by chance](../chance-failures.md). The test was then changed to block the signal.

**How it showed.** A client sent urgent data, and more behind it. Rarely, the gateway read that only when the next packet came.

**Cause.** At the urgent byte, Linux answers a read with `EAGAIN` if the thread has a signal pending, such as the one by which Go preempts it. The poller took that for an empty socket, and waited for an edge that had passed.

**Fix.** Once a socket has had urgent data, an end or an error, an `EAGAIN` is checked with `ppoll`. The read is repeated if input is waiting.
`SIOCINQ` would not do: it counts only up to the urgent byte. `SIOCATMARK` is true before the byte has come, so the reader would spin.

**Cost.** One more system call, only for an empty read of such a socket.

**Tests.** `TestASignalAtUrgentDataHidesNothing` reads 400 connections under a stream of signals. Without the fix it failed 8 runs of 10 on busy cores. `TestAShortReadHidesNothing` no longer blocks the signal.
