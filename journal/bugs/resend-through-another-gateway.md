# A long pipeline counted twice through two gateways, with no fault

**Found by** a model tester, on real processes.

**How it showed.** 150,000 `INCR`s took 6.8 s on busy processors. The client gave them go-redis's 3 s, and sent them again, each time to the other gateway. Counters reached 4.

**Cause.** A gateway [recognizes the resend of a pipeline](writes-outlast-hold.md) that its client has left, but only if it had the first one too.

**Fix.** Gateways tell each other, by way of the planner (`conn/notices.go`). A pipeline of over 1 KiB with writes is announced once it has taken 2 s, and again when it has ended or been left.
One that begins like an announced pipeline waits up to 250 ms for that word. If the first was left, its writes get `UNKNOWN`, as through one gateway.

| Option | Verdict |
|---|---|
| Keep replies flowing | They do. go-redis has one timeout for a pipeline's whole reading |
| Make it fast enough | On four idle cores those 150,000 took 1.8 to 2.3 s, and on crowded ones 4.5 to 5.4 s, of which the fleet computed for about 7 s in all. Any speed only moves the length at which it happens. 500,000 showed it on idle cores |
| Tell the others only of the close | The resend comes within milliseconds, before the word |
| Keep the marks in a shard | Every pipeline of some size would pay a read, and depend on that shard |
| **Announce early, and wait only on a match** | A pipeline that is not slow, and not like a slow one, pays nothing |

**Cost.** Two or three messages to every gateway for each slow pipeline, and at most 20 a second from one gateway. They share the planner's budget with `CLIENT LIST`. A pipeline with the same first KiB as a slow one that is still running starts 250 ms later.

**What is left.** A resend still runs if the planner is away or does not know the gateways yet, if the second gateway is of 0.10, if the client's timeout is under 2.5 s, or if the pipeline is under 1 KiB. So does the resend of a single write, as on Valkey.

**Test.** `TestALongPipelineThatIsResentThroughAnotherGatewayCountsOnce`, `TestAPipelineLikeASlowOneWhoseClientStillWaitsRuns`; `plain_pipeline_counts_twice`, and `longer_pipeline_counts_twice`, where 106,496 of 500,000 counters were too high before.

## What that broke

A model tester found two faults.

- A pipeline's first KiB can be no more than a script's source. So one slow pipeline made every lone `EVAL` of that script wait, and some got `UNKNOWN`. What is announced now covers the whole first command too (`TestAnotherCallOfASlowPipelinesScriptIsNoResend`, `one_slow_pipeline_fails_other_scripts`). One gateway's own guard still goes by the first KiB, for 2 s.
- A half-closed pipeline counted as left though it was served whole, so its next run got `UNKNOWN`. Other gateways now hear only of a real close, and its own forgets it once a reply has drawn no reset (`TestAHalfClosedPipelineThatWasServedMayBeSentAgain`, `served_half_close_refuses_the_next_run`).
