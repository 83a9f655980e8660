# A newcomer took a waiter's job, and waiters got theirs out of order

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** A client waited in `BLMOVE`. A job was pushed, and only then another client sent `BLPOP`. In 25 to 75% of rounds the newcomer got the job, and the first timed out. Four waiters got the four jobs of one push in another order in 20 of 20 rounds.

**Cause.** A waiter that is called leaves its line, so the line looked empty to a newcomer. The waiter's try across tags takes several rounds, and lost the race. A newcomer also passed the line if only some of its keys were awaited. And waiters that were called together raced to the leader.

**Fix.** A command goes behind the others if anybody waits for one of its keys, or has been called for it. A waiter is called only once the one before it has sent its try.

**The second fix.** Another model tester found that a try across tags was still overtaken by the next waiter's in 2 to 10% of rounds. Such a try now keeps the turn until it is answered, which alone changed little.
Nor did giving a waiter its place as it comes, and not after its first look. The swaps ended once a try that finds nothing called nobody behind it until the next watch. By reading, such a try can come before the job can be read.

**Cost.** Waiters for one push are woken in turn, and not at once. Tries on one tag are still under way together, but those across tags go one at a time for each key and gateway, which was not measured. A command with one awaited key learns of its other keys by a watch, which is one round trip more.

**Test.** `TestANewcomerLeavesTheJobToAWaiterThatHasBeenCalled` and `TestWaitersThatAreCalledTogetherGetTheirJobsInOrder` failed before. `newcomer_takes_a_waiters_job.py`. `TestAWaiterWhoseFirstLookIsSlowKeepsItsTurn` and `waiters_across_tags_swap_jobs.py` failed before the second fix. `TestAWaiterThatCameTooEarlyKeepsItsTurn`.
