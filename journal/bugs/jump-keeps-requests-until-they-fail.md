# After a jump in traffic, requests were kept until they failed

**Found by** a model tester, on real processes.

**How it showed.** On late hosts, up to 249 requests failed with another error than the refusal, a tenth of them with `UNKNOWN`.

**Cause.** The verdict assumed that the window turns over every 40 ms, so calls were kept, and left with too little of their hold.
And a line looked only at its first call. A write behind a read, whose hold is longer, ran out there with "gave up".

**Fix.** The verdict goes by the measured time of a call. No write is sent with less time than writes have lately needed. A call that runs out in a line is refused for overload.

**Cost.** Some writes are refused that would have been in time.

**Tests.** `TestAWriteIsNotSentWithLessTimeThanWritesTake`, `TestACallThatRunsOutOfTimeInLineIsRefusedForOverload`, `traffic_jump_fails_requests` and `traffic_jumps_higher`.
The last still has a few failures in some runs: a pipeline of four rounds can outlast its hold where one round trip takes half a second.
