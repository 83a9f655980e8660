# The gateway's own token made plain commands fail or hang

**Found by** a model tester, on real processes. It came with [the fix that lets workers' writes wait](workers-quit-in-a-stall.md), and was never released.

**How it showed.** On a connection of RQ's, a `DEL` of 140 keys of 100 kB met the limit of 12 MiB, and a reply of 7 MB that of a token's record. One unknown `EVALSHA` aborted a whole `MULTI`.
On a full fleet its pops never ended, so a queue could not be drained.

**Cause.** A request with a token has limits of its own, and its record needs room.

**Fix.** After such a refusal, a write that is sure not to have applied is sent again without the token. The router's error says whether a disk was full.
At first that served only the last request of a call, as a second model tester found. So a transaction, a script or a pop of several values now ends its call.

**Cost.** One more try. That write then gets `UNKNOWN` in a stall. A worker's pipeline takes a round trip for each of those.

**Test.** `TestAWorkersTokenTakesNoWritePastALimit`, `TestAWorkersTokenAbortsNoTransaction`, `TestAWorkersTokenFailsNothingWithinAPipeline`, `TestAWorkerPopsFromAFullDisk`; `test/faults/workers/hidden_token_refuses_commands.py`, `hidden_token_fails_pipelines.py`, `workers_cannot_drain_a_full_fleet.py`.
