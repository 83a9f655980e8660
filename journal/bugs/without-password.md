# Connections without a password stopped those with one

**Found by** a model-made stress test.

**How it showed.** 1,500 connections that each sent 60 kB of an inline command had every key refused for clients that had logged in. 256 idle connections made `/healthz` time out.

**Cause.** The limit before `AUTH` did not cover an unfinished line. Idle connections kept their places on both ports, `RESET` renewed the time to log in, and a whole read of commands was answered before any reply had to be taken.

**Fix.** A line before `AUTH` has 4 KiB, and each reply must be written before the next command. At the limit of connections, the gateway closes the oldest that never gave a password, and the HTTP port the one that has been out of a handler longest. `RESET` gives a stranger no more time.

**What else was tried.** Nothing.

**Cost.** A longer line before `AUTH` closes the connection. A flood of new connections can still displace one that has yet to send its password.

**Why that stays.** Until it speaks, a slow client looks like the flood. With room for N and R new connections a second, they stay N/R seconds on average, whichever is closed. Closing the oldest gives each exactly that, so any other order gives some client less.
To refuse new ones instead lets N silent connections keep everybody out. A share for each address would help if the flood comes from other addresses than the clients, which behind a load balancer it does not. That was not built.

**Test.** `TestAnUnfinishedLineIsRefusedBeforeThePassword`, `TestStrangersGiveWayToNewConnections`, `TestResetGivesAStrangerNoMoreTime`, `TestIdleConnectionsKeepNoProbeOut`; `test/faults/access/without_password.py`.
