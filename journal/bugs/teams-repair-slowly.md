# With teams, repairs take longer and a wave moves twice its bytes (open)

**Found by** two tests of the planner's model, whose limits were then [raised](../changed-tests/teams.md).

**How it showed.** Without standbys, after a pool and one more machine die silently, every shard has four copies after 7 to 9 s. It was under 5.
A wave with standbys moves 1.3 to 2.9 times the bytes that were lost. It was under 1.1.

**Cause.** A team's shards have few sources. Standbys that are rebuilt before the replacements come move again. The part over twice is not explained. [Teams](../teams.md) has the figures, and what was tried.

**Fix.** None.

**Test.** `TestPoolAndOneMoreSilently` with 5 s, and `TestAWavesStandbysAreRebuiltInTheirZone` with 1.1.
