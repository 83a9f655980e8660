# Tests changed with request tokens, the fence and the map of shards

| Old | New | Why it is as strict |
|---|---|---|
| `TestOpenBugAWriteThatIsSentAgainAppliesTwice`, an expected failure | `TestAWriteWithATokenThatIsSentAgainAppliesOnce` | The same lost reply, through two gateways, must now count once. Without a token it is a term |
| `TestOpenBugARunningScriptLandsAfterALaterWriteThatChangesNothing`, an expected failure | `TestARunningScriptGoesBackForALaterWriteThatChangesNothing` | The same steps must now send the script back. It also requires that the next attempt is served |
| `TestOpenBugAWriteOverwritesOneThatWasSentWithinItsLeeway` skipped if the write landed, and failed if not | `TestAWriteThatIsOvertakenWithinItsLeewayIsServed` | The same steps and the same failure. It shows a term |
| `cut_off_voter_vouches.py` forbade the words "no saved write is missing" | It also requires a warning or the premise | The plan's words changed, which alone would have passed it. It passes because the claim has a condition, and not because `recover` knows more |
| A test of `recover` compared the whole plan with "Fence for good: m4" | That first line, and no repair | The plan has a new line on whose word it takes |
| `TestEveryDataCommandIsCompared` | It leaves out `ONCE` | Valkey has none. `TestRepeatsAcrossShardsAnswerAsOnePlainRequestDoes` compares it with the plain commands |
| Backup format 3 and RDB version 81 stood for "a later one" | 4 and 82 | Those two are now read |
| `TestSpansCoverTheHashesOfTheirShards` | `TestAFoundingMapPlacesHashesAsStoredDataHas` | The same hashes, now also against the old arithmetic, the cell and the next shard |
| `recover_cut_off_majority`, `given_up_other_gateway`, `given_up_overwrites`, `close_held_back`, `disks_drop_synced_data`, `cjson_text_changes` and `parked_then_one_fault` were in `open.txt` | Unchanged, in `terms.txt` | [Each is a term](../terms.md). `recover_switches_off.py` plays the first with a fence, and must pass |
