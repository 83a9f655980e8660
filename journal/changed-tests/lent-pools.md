# The planner's model lets a departing member lend its pool

The model's leader failed any test in which a learner was added in the pool of another member, but for the voter that it names. That rule was [the bug](../bugs/doomed-member-bars-its-pool.md), and two seeds of `TestStorms` met the fix.

It now allows that only if the shard has under three safe voters, the other member is departing, and the new machine outlasts it. No standby may do so, and every configuration must still have its voters in different pools.
