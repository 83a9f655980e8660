# A shard was lost in a wave while its only staying voter was fetching a copy (open)

**Found by** the simulation: seed 4400010069, at `2325346` and at `3913ea9`. It has not been shown on real processes.

**How it showed.** Five of six machines got 12.7 s of notice, and no new one came before they went. One shard parked on a doomed machine and went with it. The voter that stayed had 59 of over 200 entries.

**Cause.** That voter had fallen behind its leader's log, and was fetching a snapshot when parking was due, so the shard could not park on it. That one fetch, from a doomed source, had lasted since 2.7 s, where a copy takes a second. It ended only when the source was taken. Why was not traced.

**Fix.** None.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestOpenBugAShardIsLostWhileItsOnlyStayingVoterFetchesACopy`. Three more of those 46,155 seeds fail, and were not traced: 4400039967 (a parked shard's two voters both have twins; also at `3913ea9`),
4400021067 ("a large value failed on links that could carry it") and 4400027594 ("a slow machine kept its leaders").
