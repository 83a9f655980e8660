# The halt of two histories lapsed

**Found by** a model, in the stories of [a fix that was taken back](../clones-and-the-last-write.md). No test had shown it without that fix.

**How it showed.** Clones that nothing tells apart meet their originals, which have 40 later writes. The shard halts, and then the clones serve an old value again.
The stories of clones read only two minutes after the meeting, and so missed it. Reading all along, with no further fault, gave an old value after three refusals in 2 of 24 seeds.

**Cause.** This is from reading. A node refuses a shard for 10 s after its planner's last word. Twins share their ids, so that word may go to the other process.

**Fix.** A replica halts by itself for 10 s whenever a member's message shows that its history was passed by. An original that cannot elect has no later configuration to show, so it names the era that it refutes. That field needs format 9.
[Clones at new addresses no longer elect](clones-overwrite-the-last-writes.md), so this is left for reverted machines, and for clones that were wrongly trusted.

**Cost.** One comparison for each request, and four bytes on the messages of such an original.

**Test.** `TestTheHaltOfTwoHistoriesOutlastsThePlannersWord` loses the planner's answers once the shard has halted. The clones then served old values again in 5 of 12 seeds, and now in none of 24. `TestAReplicaHaltsOnceAMemberShowsThatItsHistoryWasPassedBy` has the planted bug. It was not played on real processes.
