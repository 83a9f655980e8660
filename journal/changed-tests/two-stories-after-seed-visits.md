# Two stories that failed when seeds were first visited in turn

That change gave every simulated run other random numbers, and was undone later. Both failures were traced, and neither was the product's.

| Test | What was wrong | Now |
|---|---|---|
| `TestAnOrderlyStopOutlastsWhatACrashDoes` | It looked once, 10 s after the start, and met a handover of the lead. The shard had served for 9 s | It took either of two looks, until that change was undone. It has its old text again |
| `TestAReplacedVoterStaysThoughTheLeaderHearsAFullMachine` | Its machine with room for one byte took the shard, which was empty, so the story found no voter to replace | It first writes a key. Its checks are the same |
