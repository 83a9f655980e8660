# One shard stayed down after a rebuilt history was given up

**Found by** a run of all the fault checks at `55aa7961`, beside a sweep of seeds.

**How it showed.** In `two_histories_fence_two.py` the operator stops the machines of the rebuilt history, and restarts the others in turn. One shard of 16 had no leader 40 s later. No key went back.
It held in four further runs there, and in five of five at `a5f2e37d`. That is too few to say whether it is new.

**Cause.** Not traced.

**Fix.** None was tried.

**Test.** That check, which mostly holds, so it is not on `open.txt`.

**Since then.** The likely cause is fixed: a node named witnesses that had just been killed ([copies never elect](../copies-never-elect.md)). `TestAStopNamesNoWitnessThatHasJustDied` is the test.
