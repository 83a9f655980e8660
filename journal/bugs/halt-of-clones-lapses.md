# The halt of two histories lapses (open)

**Found by** a model, in the stories of [a fix that was taken back](../clones-and-the-last-write.md). No test had shown it without that fix.

**How it shows.** Clones that nothing tells apart meet their originals, which have 40 later writes. The shard halts, and then the clones serve an old value again.
The stories of clones read only two minutes after the meeting, and so missed it. Reading all along, with no further fault, gave an old value after three refusals in 2 of 24 seeds.

**Cause.** This is from reading. A node refuses a shard for 10 s after its planner's last word. Twins share their ids, so that word may go to the other process.

**No fix yet.** The patch has one: an original says in its own messages which history has overtaken it, and each replica of that history halts by itself.

**Test.** `TestOpenBugTheHaltOfTwoHistoriesLapses` loses the planner's answers once the shard has halted. The clones then served old values again in 5 of 12 seeds.
