# recover beside twins took the short log (open)

**Found by.** A model-made test of the documented limits.

**How it showed.** Two processes ran as one survivor, and only one had a confirmed write. `recover` rebuilt the shard from whichever it reached, or exited 0 with the shard still down (test/faults/recover_sees_one_twin.py).

**Cause.** The command had one address for each node, and did not know of the other process.

**Fix.** Each twin remembers the other's address and gives it with its inspection. `recover` inspects both, rebuilds nothing, and says which one to stop (`admin/twins.go`). The script then held in 12 of 12 rounds.

**What else was tried.** Nothing.

**Cost.** The operator stops a twin and runs the command again.

**What is left.** In 60 simulated runs, the later twin heard of the other about 3 to 7 s after it started. A `recover` before that still sees only one, and warns that a write could be missing.
Having it wait while a survivor has only just started would cover that, and has not been tried.

**Test.** `TestRecoverWaitsUntilATwinIsStopped` in `internal/ops/admin`, and `TestRecoveryTakesTheTwinWithTheLongerLog`. `TestOpenBugARecoveryMissesATwinThatHasJustStarted` is expected to fail.
