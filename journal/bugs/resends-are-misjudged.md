# The gateway misses some resent pipelines, and refuses some new ones (open)

**Found by** a model tester of [the guard against resends](writes-outlast-hold.md), on real processes.

| How it showed | Cause, by reading |
|---|---|
| A resend applied twice, if the first connection had served a `BLPOP` | That one's first read was shorter, so the two openings differ |
| The same, if the gateway stood still through two resends | The first resend took the record, and left none |
| A restarted worker's `SET` and `BLPOP` got `UNKNOWN` | Time in a blocking command counts as slowness, and writes that were answered count as exposed |

**Fix.** None was tried.

**Test.** `resend_is_not_recognized.py` and `unrelated_pipeline_is_refused.py` in `test/faults`, which are expected to fail.
