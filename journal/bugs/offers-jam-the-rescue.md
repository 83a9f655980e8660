# Offers of salvages crowded out the rescue, and half of the shards were lost

**Found by** a model tester, on real processes (`test/faults/offers_jam_the_rescue.py`).

**How it showed.** All holders of 1,000 nearly empty shards had 30 s of notice, beside three machines on 4 Mbit/s. Those received 43 MB, and 493 and 745 shards had no copy in two runs.

**Cause.** Every doomed replica of a shard that waited for its copy offered a salvage every 300 ms. A machine that leaders are using refuses them all, but each replica learnt that for itself, and forgot it at once.

**Fix.** The refusal says that the machine takes no offer. The node keeps that for 2 s, and lets one replica ask in each 300 ms (`replica/busyheirs.go`). Any other answer ends it.

**Cost.** An offer may reach a machine that has become free 300 ms later.

**What is left.** Orders for shards without a leader, and offers to full machines, are still repeated by each replica. The tester's runs with 5,000 shards on busy processors were not repeated.

**Test.** `TestOffersDoNotJamTheRescue`, which lost 78 of 400 shards before, with a planted bug, and the check.
