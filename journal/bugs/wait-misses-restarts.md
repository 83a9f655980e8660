# `wait --machine` succeeded for a node that kept crashing

**Found by** a model-made test of the operator's tools.

**How it showed.** A node was killed and started every second, and the command reported it back.

**Cause.** It only asked whether each status had the machine answering, and a restart fits between two.

**Fix.** The steady time begins again when the machine's boot or id changes (`admin/wait.go`).

**What else was tried.** Nothing.

**Cost.** None. A node that lives longer than `--steady` between crashes still passes.

**Test.** `TestAMachineThatKeepsRestartingIsNotSteady` in `internal/ops/admin`, and `test/faults/operating/wait_passes_crash_loop.py`.
