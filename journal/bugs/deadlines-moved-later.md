# A restart or a second notice moved a deadline later

**Found by** a model tester, and a model's reading of the code.

**How it showed.** Only in tests against mocks. Google's preemption and a removal from an Auto Scaling group name no time. A node that restarted, or whose metadata service had been silent, counted the whole notice from when it first saw it.
A spot interruption after a removal replaced the earlier deadline.

**Cause.** The count began at the poll that saw the notice. AWS's two notices shared one deadline.

**Fix.** Such a notice counts from the last poll that showed none (`cloud/untimed.go`). That moment is kept beside the node's mark, in the machine's memory. Of AWS's two the earlier stands.

**Cost.** After a long outage of the service or the process, such a notice is due at once. A node that has never had a clean poll since the boot still counts from the first sight.

**Test.** `TestAnUntimedNoticeCountsFromTheLastPollThatShowedNone` and `TestASpotNoticeOnlyShortensARemovalFromAGroup`.

At first the simulated cloud left the notices' mark behind when it switched a machine off. The scenarios' tests found that.
