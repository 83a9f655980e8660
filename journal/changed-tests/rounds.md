# Tests that changed when short pipelines left the trains

A pipeline of up to four rounds [is no longer a train](../rounds.md). These tests of trains used such pipelines, so each got a longer one, with the same assertions.

| Test | Was | Is |
|---|---|---|
| `TestAPartThatCannotBeAppliedIsUnknownAndTheRestIsConfirmed` | Two writes | The same two, four times over. Each pair is checked |
| `TestATrainWhoseReadHasChangedAppliesOnce`, `TestOpenBugAPauseOfItsGatewayFailsAPipelinesRead` | 15 reads and a write | 12 reads and four writes |
| `TestATrainThatItsShardsSettleKeepsItsOrder` | 12 reads and two writes | 12 reads and four writes |
| `TestAPipelineOfSlowCommandsIsServedWhole`, `TestATrainOnSlowShardsIsAnsweredBeforeItsClientResends` | Three writes | Eight writes |

**The last row hides a loss.** If every call takes 1 to 1.2 s, three writes on different shards fitted the hold of 2.5 s as a train's two rounds. In rounds the third fails.
That is the price of holding no lock. `TestRoundsOnSlowShardsAreAnsweredBeforeTheirClientResends` shows it, and that the answer still comes before a library would send the pipeline again.

**Checked** by a model that did not write the change. Each test still plays a train, and asserts what it did. The one case that is no longer served is named above, and has its own test.

Once takeover was built, the two new tests of collapse passed without their fixes. They now have 64 gateways at 3,000 requests a second, and that of transactions has slow disks in place of uneven hosts.
On three seeds each has a p99 of 63 to 107 ms. Without its fix, five of those six runs have about 2 s and failures, and the tests' own seed is among them.

It also checked three later changes, to tests that came with rounds. The test of short pipelines has twice the load and the same limit. That of a hot key has slow disks in place of uneven hosts, and a limit of 0.4 s for 1 s, so no test now plays a hot key's transactions on uneven hosts. One shape of 13 requests has eight, since longer ones are now trains.
