# One pop across tags fetched the whole sorted set

**Found by** a model-made test of clients and connectors.

**How it showed.** Of 330 moves from a sorted set of 11,500 jobs of 300 bytes to a list of another shard, about 70 were made in 8 s. The rest got `NOTAPPLIED`.

**Cause.** A collection was fetched whole after five rounds. With long members, one way down its order takes more.

**Fix.** It is fetched whole after five rounds, and three more for each height of its order. Rounds that were spent on other collections do not count (`command/gaps.go`). A pop of 8,000 such jobs moves under 200 KB, where it moved 16 MB.

**What else was tried.** One more round for each 256 KiB of the collection. A chain of lookups in a set then took 75 calls, where `TestOnlyTheRowsThatAreUsedTravel` allows 25.

That rule alone was too sparing. A model-made test of it found scripts that now outlasted their hold: nine ranges in each of 40 small sets, and a `ZSCORE` for each member of a range
(`test/faults/transactions/deciles_of_many_sets.py`, `range_then_scores.py`). After five rounds, a collection is now also fetched whole if that costs less than sending the image again has.

**Cost.** A script that does need much of a collection, row by row, takes three more rounds for each height before it gets all of it.

A pop still took a round for each height, with the key locked. These rules were then replaced: the commands [run beside their data](../beside-the-data.md).

**Test.** `TestOnePopFetchesLittleOfADeepOrder`, `TestScatteredStepsFetchACollectionWholeIfItJustFits`, `TestALargeImageIsNotSentAgainForEachRowOfASmallerGap`; `test/faults/transactions/one_pop_fetches_all.py`.
