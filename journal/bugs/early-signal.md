# A signal just after a start killed the process, or was lost (open)

**Found by** a model-made review of public incident reports.

**How it showed.** For about 20 ms, `SIGHUP` killed a node or gateway, and systemd left it stopped. A node went on running after `SIGUSR1` or `SIGTERM`.

**Cause.** Signals were caught only after 270 packages were initialized and the flags parsed. Until then `SIGTERM` went to a context that a node does not use.

**Fix.** `driver/signals` imports almost nothing, so it is initialized early, and catches them. The units restart a process that `SIGHUP` has ended.

**What else was tried.** If the parent blocks `SIGUSR1`, it waits until the node catches it: all 30 nodes then ended, against 18 without. The program cannot do that for itself. The unit would need `env --block-signal`, and would not start on a system whose `env` lacks that.
`Type=notify` would hold back a reload, but not a restart.

**What is left.** Go's runtime starts before any package. On a machine with a load of 70, `SIGHUP` still killed up to 2 ms after the start, and `SIGUSR1` was lost up to 6 ms after it.
Under systemd the first costs a second, and the second waits out `TimeoutStopSec`. Neither loses data.

No code of the program can close that gap. The runtime puts in its own handler for `SIGUSR1` before it runs any package, and that drops a signal for which nobody has asked yet.
Only another entry point could block the signal sooner. That takes assembly for each processor and a flag of the linker, which `go build` and `go install` do not pass. It was not built.

**Test.** `test/faults/stops/early_signal.py`. `first_instant_signal.py` shows what is left, and is expected to fail.
