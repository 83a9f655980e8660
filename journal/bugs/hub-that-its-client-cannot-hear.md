# A hub kept electing a candidate that could not hear it (open)

**Found by** playing `TestManyCutsAmongVotersCostNoRequest` with 2,000 seeds in place of 300. Only seed 1558 fails.

**How it showed.** Seven of the ten links among the voters were cut, each one way. The shard served nothing for 4 s, and a write ended as unknown.

**Cause.** A voter heard the former leader, which could not hear it, and passed on its requests for votes (`takesOn` in `replica/hub.go`). That candidate won six terms in a row. Each time it stepped down at once, without giving its log to that voter.
Meanwhile the anchor, which reached a majority, had too short a log. The seed passes if the anchor does not [wait for its team](hub-waits-for-the-team.md) at all.

**Fix.** None yet. A hub could take on only a candidate that has lately answered it. That has not been tried.

**Test.** None that runs by itself. Raise the test's seeds to see it; a change of timing may move it to another seed.
