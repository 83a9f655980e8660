# A request that killed its leader went on to kill a majority

**Found by** a model tester of the guards. A model tester of the clients found the opposite face.

**How it showed.**

- A script that works for 100 ms and then exhausts its node ended three or four of six nodes within 0.4 s (`harmful_request_ends_a_third_leader`). Release 0.9 stopped at two.
- On a patient connection, with nodes that are restarted at once, release 0.10 lost 42 processes to one such script in 24 s (`harmful_request_outlasts_restarts`).
- Two nodes that paused 10 to 30 ms apart gave innocent patient writes an error (`two_losses_fail_a_patient_write`).

**Cause.** The rule was "two nodes that went *silent* in turn", kept for one call.

1. A takeover moved the request off a leader that was only busy. That leader was heard again, so it was forgotten, while its worker ran on.
2. A deposed leader refused the request at once, with its worker still running it.
3. Each try of a patient command was a new call, with a new count.
4. A node that had restarted was no longer silent, so it cleared the request that had killed it.
5. Silence alone made a failure final, though the nodes might only be paused.

**Fix.** A call keeps its *holders*: the processes that were sent it and have not answered (`router/holders.go`). [The design](../holders.md) has the rules and the options.

**Cost.** While two nodes hold a request, no takeover moves it to a third until one has answered. If both are paused, a large or heavy patient command waits for the first to wake, up to a minute, though its shard serves others.

**What is left.** See the design's last section.

**Tests.** `TestASlowHarmfulRequestCostsTwoNodes`, with three planted bugs; `TestARequestIsNotBlamedForPauses`; `TestEachTryBringsTheHoldersOfTheLast`; `TestAScriptOfASlowTrainGoesOnOnlyWithItsHolders`; `TestALightRequestOutlastsTwoLeaders`; `TestACommandThatGotNoResultBringsTheHoldersOfItsBatch`; and the scripts that this page and the design name.
