# A newcomer took a waiter's job, and waiters got theirs out of order (open in part)

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** A client waited in `BLMOVE`. A job was pushed, and only then another client sent `BLPOP`. In 25 to 75% of rounds the newcomer got the job, and the first timed out. Four waiters got the four jobs of one push in another order in 20 of 20 rounds.

**Cause.** A waiter that is called leaves its line, so the line looked empty to a newcomer. The waiter's try across tags takes several rounds, and lost the race. A newcomer also passed the line if only some of its keys were awaited. And waiters that were called together raced to the leader.

**Fix.** A command goes behind the others if anybody waits for one of its keys, or has been called for it. A waiter is called only once the one before it has sent its try.

**What is left.** A second model tester found that a try across tags is still overtaken by the next waiter's in 2 to 10% of rounds. Both get a job. To await each such try's reply would mend it, but a gateway would then serve one such waiter in each few round trips. That was not tried.

**Cost.** Waiters for one push are woken in turn, and not at once. Their tries are still under way together. A command with one awaited key learns of its other keys by a watch, which is one round trip more.

**Test.** `TestANewcomerLeavesTheJobToAWaiterThatHasBeenCalled` and `TestWaitersThatAreCalledTogetherGetTheirJobsInOrder` failed before. `newcomer_takes_a_waiters_job.py`. `TestASlowTryAcrossTagsKeepsItsTurn` has a case across tags that holds, and `waiters_across_tags_swap_jobs.py` what is left.
