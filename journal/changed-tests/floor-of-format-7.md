# Tests that changed when format 7 became the floor

**Deleted with the code that they tested.** Those of what a cluster below format 6 or 7 refuses or does otherwise, of the restraint of a leader of 0.8 with its three plants,
and of the gateway's two-phase commit with its three plants. Also 18 fault checks in which 0.2, 0.7 or 0.8 ran beside this release. The other checks of upgrades now begin on 0.9.

| Test | Change | Why |
|---|---|---|
| Four tests of slow pipelines in `driver/gateway` | They send scripts that run `INCR`, in place of `INCR` | They used format 5 to have writes go one after another. Up to three scripts do that today. Their limits are the same |
| `TestNoScriptCanClaimToHaveStrayed` | The script is given the text | It took it from an error that only format 5 gave |
| `TestAFoundingEndsOnceTheCellsKnowEachOthersMachines` | Its fake rows have stamps, but for the unwritten one | It marked that one by its format, which is no longer looked at |
| The plant "a full disk drops the upper half" | It skips the wait for room | The function that it edited is gone |
| `transfers_in_trouble.py`, mode `upgrade` | It waits for format 8 | It waited until `ONCE` worked, which it now does from the start |

**Second reading** of the fault checks, by a model that had not changed them. Only the release that they begin on and the format that they await differ. Waiting for format 8 is stricter than waiting for `ONCE`.
`transfers_in_trouble` with `MODE=upgrade`, `plain_history` with `UPGRADE=1` and `images_from_before_an_upgrade_win` each held once.

**Second reading** of the gateway's tests and the names of the deleted ones, by another model. Each deleted test is of a format or a protocol that can no longer run. The slow pipelines keep their limits.
On real processes, a gateway of 0.8 under load through an upgrade from 0.9 got no wrong answer.
