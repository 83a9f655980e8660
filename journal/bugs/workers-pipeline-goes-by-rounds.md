# A worker's pipeline takes a round for each write behind a read (open)

**Found by** a model tester, on real processes. It came with [the workers' tokens](workers-quit-in-a-stall.md).

**How it showed.** 3,000 pairs of `SET` and `GET` took 8.3 s on such a connection, against 0.4 s on release 0.8.

**Cause.** By reading: a worker's call may be made again after it has applied. Its writes then reply from their tokens, but its reads run anew, and must not see what came behind them. So a write behind a read begins a new call (`op.follows`).

**Weighed, and not built.** To let writes of other keys follow. A repeated read could then see what another client did after it saw such a write, which is a wrong answer. To record the reads' replies too would store every value that is read.

**Test.** `TestOpenBugAWorkersPipelineTakesARoundForEachWriteBehindARead`.
