# Many steps on a large collection across tags took a round for each row

**Found by** a model-made test of clients and connectors.

**How it showed.** 150 `LMOVE`s to another shard, 150 `ZPOPMIN`s or one `ZRANDMEMBER key 200` got the error for 128 fetches in turn, once the collection had over 12 MiB. On 2,000,000 members, `SRANDMEMBER key 200` got `NOTAPPLIED`.

**Cause.** A command stops at the first node of an order that the image lacks, so a round brought one node. The limit that is meant for undeclared keys counted these rounds too.

**First fix.** A round also brings the absent nodes nearest to the one that was missed: three for each that was used, and at most 1 MiB that is unused (`command/readahead.go`). A draw by rank goes on past a missing node, so one run finds what all its picks lack. Only rounds that fetch a key count toward the 128. The others end with the image's limit or the hold.

**What that left.** A script's steps at scattered places of a collection that does not fit an image take a round for each node: 100 `ZRANGE`s of 15,000 members of 400 bytes took 1,337 calls. Enough of them outlast the hold, and get `NOTAPPLIED`. The shard could walk down the order itself, which needs a new kind of gap. Draws from a large set or hash have [a fix of their own](draws-across-tags.md).
A script that reads collections in turn gets them all at once only if they have under 9 MiB, and a sorted set comes with both its shares. So `ZRANGE` of 10, 30 or 200 whole sets with 6 MB of names in all got `NOTAPPLIED` on three busy cores, where three such sets took 1.5 s.

**Fix.** The commands now [run at the collection's shard](../beside-the-data.md), and the guesses are gone. 200 scattered `ZRANGE`s take at most 6 calls.

**Test.** `TestManyPopsAndDrawsOfALargeCollectionTakeFewRounds`, `TestScatteredStepsInLargeCollectionsTakeFewRounds`; `test/faults/transactions/pops_across_tags.py` and `one_pop_fetches_all.py`.
