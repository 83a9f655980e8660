# A hub kept electing a candidate that could not hear it

**Found by** playing `TestManyCutsAmongVotersCostNoRequest` with 2,000 seeds in place of 300. Only seed 1558 fails.

**How it showed.** Seven of the ten links among the voters were cut, each one way. The shard served nothing for 4 s, and a write ended as unknown.

**Cause.** A voter heard the former leader, which could not hear it, and passed on its requests for votes (`takesOn` in `replica/hub.go`). That candidate won six terms in a row. Each time it stepped down at once, without giving its log to that voter.
Meanwhile the anchor, which reached a majority, had too short a log. The seed passes if the anchor does not [wait for its team](hub-waits-for-the-team.md) at all.

**Fix.** A hub pings a stalled candidate, and takes it on only if it has answered since the hub lost its leader. Nothing else was tried.

**Cost.** A ping for each such request, while a shard has no leader.

**Test.** `TestAHubHelpsOnlyACandidateThatHearsIt`. Of the first 6,000 seeds of the test that found it, 1558 and 4329 failed before, and none afterwards.
