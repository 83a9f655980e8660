# Waiters on several tags get a burst of jobs one by one

**Found by** a model tester, on real processes.

**How it showed.** 300 jobs took 0.8 to 1.2 s to reach idle `BRPOP`s, against 0.05 s at `0b9cb8f1`.

**Cause.** By reading: such a waiter [keeps its turn](newcomer-takes-a-waiters-job.md) until it is answered, and each pop takes two rounds.

**Fix.** A gateway runs its transactions on one key in order, and in trains. So such a try passes the turn on once it is submitted, if the next waiter's is a transaction too.
The first try after a watch still goes alone, since it may come too early. A try on one tag, which could overtake, waits for them all. The bursts now take 0.07 to 0.1 s on a busy machine.

**What that broke.** A model-made test of 24 `BLMOVE`s found jobs swapped in 25 of 30 bursts. By reading, a try that met a conflict went to the back of the yard, and one whose tags shared a shard went past it.
A called waiter's try now does neither (`txn.Request.InTurn`), and none of 36 bursts had a swap.

**What that left.** A round of over 0.3 s gives up its place in the yard, so waiters of one burst [swapped their jobs in a stall](waiters-swap-jobs-in-a-stall.md).

**Test.** `TestWaitersAcrossTagsGetABurstTogetherAndInOrder` took 194 rounds before. `TestWaitersAcrossTagsKeepTheirOrderThroughAConflict` fails without `InTurn`.
`waiters_across_tags_go_one_by_one.py`, `waiters_of_a_burst_swap_jobs.py` and `waiters_across_tags_swap_jobs.py` in `test/faults`.
