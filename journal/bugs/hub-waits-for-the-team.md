# The only voter that could win waited for its team without end

**Found by** `TestManyCutsAmongVotersCostNoRequest`, with seeds 238 and 271. No release had it.

**How it showed.** With most links among the voters cut, a shard had no leader for a request's whole hold, though a lazy voter or the anchor reached a majority and had the longest log.

**Cause.** Since `ca944dab` such a voter leaves an unhurried election to the shard's team, for a time that counted from when its own campaign was due. Each pre-vote that it granted put that off. So a team that kept asking, and could not win, kept it waiting.

**Fix.** A replica that has given up its leader counts the wait from then (`awaitCampaign` in `replica/recovery.go`).

**What else was tried.** These are the failures in 2,000 seeds of that test:

| Code | Failed |
|---|--:|
| With the bug | 17 |
| The fix | 1 |
| Equal logs put a campaign off for only five suspicion timeouts in each term, which takes more state | 1 |
| No wait for the team, which lets anchors win in a [busy cell](../full-fleet.md) | 0 |

The seed that remains has [another cause](hub-that-its-client-cannot-hear.md).

**Cost.** An anchor may campaign sooner after its team's first attempt has failed. That was not measured in a busy cell.

**Test.** Those two seeds, and `TestRivalsThatCannotWinDoNotHoldBackAVoterThatCan`, which fails 5 of 100 seeds without the fix. Both need `-all-seeds`.
