# The gateway misses some resent pipelines, and refuses some new ones

**Found by** a model tester of [the guard against resends](writes-outlast-hold.md), on real processes.

| How it showed | Cause, by reading |
|---|---|
| A resend applied twice, if the first connection had served a `BLPOP` | That one's first read was shorter, so the two openings differ |
| The same, if the gateway stood still through two resends | The first resend took the record, and left none |
| A restarted worker's `SET` and `BLPOP` got `UNKNOWN` | Time in a blocking command counts as slowness, and writes that were answered count as exposed |

**Fix.** Every first read has room for a whole opening. A record stays until a resend has had its replies. Time in a blocking command does not count if its timeout is over the hold, since that client has no shorter patience.

**Cost.** A blocked connection takes 512 bytes more. Equal pipelines that begin while a resend is being answered are refused too. A pipeline that is left after several short waits in a row still counts as slow.

**Test.** `TestAResendIsKnownAfterABlockingCommandAndAfterOthers` and `TestAPipelineThatWasLeftInAWaitThatItAskedForRunsAgain` failed before. `resend_is_not_recognized.py`, also with `CASE=pause`, and `unrelated_pipeline_is_refused.py` in `test/faults`.
