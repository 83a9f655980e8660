# Waiters on several tags get a burst of jobs one by one (open)

**Found by** a model tester, on real processes.

**How it showed.** 300 jobs took 0.8 to 1.2 s to reach idle `BRPOP`s, against 0.05 s at `0b9cb8f1`.

**Cause.** By reading: such a waiter [keeps its turn](newcomer-takes-a-waiters-job.md) until it is answered, and each pop takes two rounds.

**Fix.** None was tried.

**Test.** `test/faults/waiters_across_tags_go_one_by_one.py`, which is expected to fail.
