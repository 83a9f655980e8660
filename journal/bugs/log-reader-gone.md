# A lost or stuck reader of the log stopped a cell

**Found by** a model-made test of the third release on real processes.

**How it showed.** With the reader gone, one lost machine stopped the six others (`test/faults/operating/log_reader_gone.py`).

**Cause.** The event loop wrote to standard error. Each new planner logged that it had taken over, and died of `SIGPIPE` or hung on the full pipe.

**Fix.** Lines go through a bounded queue, and the signal is ignored.

**What else was tried.** See [log-queue.md](../log-queue.md).

**Cost.** Lines that find no room are dropped and counted. A crash loses those that are queued.

**Test.** `TestSecuredCluster`, in "nothing waits for the log's reader", and `TestAStalledLogDropsLinesAndThenSaysHowMany`.
