# Reports counted unlike things as one

**Found by** a model, in [the full fleet's run](../the-last-runs.md).

| The report said | It was | It now also says |
|---|---|---|
| A stall of 40 s | Perhaps two failures, with nothing asked between them | The longest *unbroken* stall, whose failures lie at most a second apart, and the last error of each |
| 13,510 shards were not healthy | Unfinished repairs, and voters that were a second late | How many are `late`: five voters on machines that stay, none behind for 5 s |
| 218 shards lost their majority | None had. They were unavailable in the last status | The count by voters under that name, and the rest under their own. Also how many are `unreported`, with a majority that answers |

The old figures stay, and every limit goes by them. So a run that failed before still fails.

**Tests.** `TestFailuresFarApartAreNoUnbrokenStall`, `TestTheStatusTellsALateVoterFromAnUnfinishedRepair`, `TestTheStatusTellsAnUnreportedShardFromALostMajority` and `TestShardsThatAreUnavailableAtTheEndFailUnderTheirOwnName`.
