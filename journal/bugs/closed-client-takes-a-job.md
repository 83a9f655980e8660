# A client that had closed took a job

**Found by** a model tester, in its records of clients, and then on real processes.

**How it showed.** A gateway stood still for 60 ms. A client sent `BLPOP` and closed, and only then was a job pushed through another gateway. The first gateway woke, popped the job, and nobody got it, in 20 of 20 rounds.

**Cause.** A close within 100 ms of its input is passed over, for clients that only end their input. A look at the socket also counted for 100 ms.

**Fix.** While a connection has a command queued that takes a job, it looks at its socket before every call.

**Cost.** Three system calls for each batch with a pop. `printf 'LPOP jobs\r\n' | nc -N` is refused, since its end of input looks like a close.

**Test.** `TestAClientThatHasClosedTakesNoJob` and `closed_client_takes_a_job`.
