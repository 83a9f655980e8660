# A bulk load on thin links collapsed (open in part)

**Found by** the full fleet's run, and traced by a model tester on real processes.

**How it showed.** Of values of 64 KiB, 93 were confirmed and 3,842 got `UNKNOWN`. The load made 0.24 MB a second.

**Cause.** The window counted calls and no bytes. A large write's queue is behind its leader, on the links to its replicas, and no round trip shows that.

**Fix.** Writes of 4 KiB or more also need room for their bytes, which goes by how long whole writes take. They wait in a line of their own.
A command of a bulk load that has had no turn within its hold lines up again, and its client is not told. The load then makes 1.8 to 2.3 MB a second.

**What is left.** The check's one on-demand node has five times the others' replicas on the same link. Writers do not wait for it, so its link stays full, and some writes to the shards that it leads get `UNKNOWN`: 14 to 31 of about 800.

**Cost.** A bulk load's client waits, where it was refused. One that gives up after 10 s times out.

**Tests.** `TestLargeWritesWaitForTheirBytesAndHoldUpNoSmallOne`, `TestLargeWritesKeepToWhatALinkCarriesPromptly`, `TestABulkLoadThatHasHadNoTurnLinesUpAgain` and `bulk_load_collapses`.
`bulk_load_is_slowed` allows no failure at all, and is expected to fail.
