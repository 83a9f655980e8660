# A write that stays in doubt for a minute ends a worker (open)

**Found by** a model tester, on real processes.

**How it showed.** In a stall of 70 s, a busy Celery worker and a socket.io server got `UNKNOWN`, and exited. On a Valkey that paused as long, both went on.

**Cause.** The gateway's token lives for two minutes, so a write that may have applied is tried for one. A [pause of the gateway](workers-quit-at-a-paused-gateway.md) of 14 s uses that minute up too.

**Partly fixed.** Celery's worker gets a close in place of the error, after which it reconnects. It still drops the task in hand if that write had not applied.
The others keep `UNKNOWN`. RQ and node-redis fail at a close too, and a driver that resends would apply the write twice.

**Weighed, and not built.**

- A longer life only moves the limit, and each write's row stays for as long.
- A sweep that spares these tokens after an outage. A replica's view of an outage is its own, so another leader may have swept already, and the write would apply twice.
- Tokens that live for days, and that their gateway removes once it has the reply. That would mend it. It needs a command in format 7, and a second write for each.

**Test.** `TestCelerysWorkerGetsACloseForAWriteThatStaysInDoubt`, which failed before, and `TestOpenBugAWorkersWriteInDoubtDoesNotOutlastALongStall`.
