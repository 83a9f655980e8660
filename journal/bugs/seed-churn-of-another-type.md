# A seed said that the sweep held up a writer

**Found by** the seeded simulation: seed 2900015279, which replays at `54dfc73`.

**How it showed.** The check's name blamed the sweep, but the write had been answered in 37 ms, with `WRONGTYPE`.

**Cause.** The story was wrong. The seed told it twice on one key. The first workload replaced a collection again and again, and left the last one. The second pushed to a list of the same name, and was rightly refused.

**Fix.** Each telling has keys of its own. Any error still fails the check, and the product is unchanged.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestOneChurnFollowsAnotherOfAnotherType`, which fails as the seed did without that.
