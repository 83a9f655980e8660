# `precheck` ignored `SIGINT` and `SIGTERM`

**Found by** a model's review of the design, and then shown by the test below.

**How it showed.** It was still running 30 s after `SIGTERM`.

**Cause.** The program catches both for every command, and this one never looked.

**Fix.** It gives them back to the system. It changes no data.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestPrecheckEndsAtASignal` in `cmd/spotkv`.
