# Many `CLIENT LIST`s kept new clients waiting

**Found by** a model-made test of crashes, hangs and guards.

**How it showed.** When 2,000 clients each sent `CLIENT LIST`, a new client's `PING` took 11.5 s.

**Cause.** Each list was written under the lock that accepting needs. And a quiet gateway runs on few threads, where all 2,000 were ahead of the new client.

**Fix.** A list is written outside that lock, and one at a time. Its writer first yields, so that the others queue behind it and not for a thread. The `PING` then takes 0.01 s.

**What else was tried.** Without the yield it took 5.7 s.

**Cost.** None.

**Test.** `TestClientsAreAcceptedWhileOthersAreListed` in `internal/driver/gateway`, for the lock.
