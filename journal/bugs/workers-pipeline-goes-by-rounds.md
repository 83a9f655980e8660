# A worker's pipeline takes a round for each write behind a read

**Found by** a model tester, on real processes. It came with [the workers' tokens](workers-quit-in-a-stall.md).

**How it showed.** 3,000 pairs of `SET` and `GET` took 8.3 s on such a connection, against 0.4 s on release 0.8.

**Cause.** By reading: a worker's call may be made again after it has applied. Its writes then reply from their tokens, but its reads run anew, and must not see what came behind them. So a write behind a read begins a new call (`op.follows`).

**Weighed, and not built.** To let writes of other keys follow. A repeated read could then see what another client did after it saw such a write, which is a wrong answer. To record the reads' replies too would store every value that is read.

**Test.** `TestOpenBugAWorkersPipelineTakesARoundForEachWriteBehindARead`.

## The fix

Only commands on patient keys [still wait](../patience-is-a-setting.md), so an application's own pipeline is no longer touched. For the patient ones, the second option above was built after all, in a narrow form:
a read that stands *between two writes* gets a token too, which records its reply (`recordReads`). The replies of a call that writes are in the log anyway. Reads before the first write, or after the last, record nothing. It needs format 8.

Patient and ordinary commands now share calls too. Without that, a pipeline that alternates between the two kinds of key would have become the slow one.

500 pairs of `SET` and `GET` on keys of RQ's took 26 and 19 ms, against 2,173 and 1,722 ms on release 0.9. Those are medians of five, in two alternating runs on a crowded machine.

**What failed.** At first a recorded read counted as a write in every respect, so it was refused behind a failed write on its tag. The simulation's mixed callers found that in 19 of 60 seeds.

**Test.** The open test is now `TestAPipelineThatAlternatesTakesFewCalls`. `TestARepeatedReadSeesNoWriteBehindIt` has two plants, and `TestAShutShardServesTheReadsBetweenPatientWrites` covers a cluster that follows another.
