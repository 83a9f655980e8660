# Offers of salvages crowded out the rescue, and half of the shards were lost (open in part)

**Found by** a model tester, on real processes (`test/faults/offers_jam_the_rescue.py`).

**How it showed.** All holders of 1,000 nearly empty shards had 30 s of notice, beside three machines on 4 Mbit/s. Those received 43 MB, and 493 and 745 shards had no copy in two runs.

**Cause.** Every doomed replica of a shard that waited for its copy offered a salvage every 300 ms. A machine that leaders are using refuses them all, but each replica learnt that for itself, and forgot it at once.

**Fix.** The refusal says that the machine takes no offer. The node keeps that for 2 s, and lets one replica ask in each 300 ms (`replica/busyheirs.go`). Any other answer ends it.

**The same without leaders.** Their orders are accepted, but were repeated as often. With four holders dead, 843 of 2,000 shards had no copy (the check's argument `leaderless`).
At format 7 a node with over 60 replicas now repeats an unchanged order ever more seldom, down to once in 3 s, and its receiver keeps it for longer (`replica/reminders.go`).

**Cost.** An offer may reach a machine that has become free 300 ms later. If the source of a salvage dies, one with a shorter log takes over up to 3 s later.

**What is left.** Offers to full machines are still repeated by each replica. On links of 40 to 60 kB/s the simulation still lost 10 to 74 of 400 leaderless shards, against 71 to 187 before. That was not traced. The tester's runs with 5,000 shards on busy processors were not repeated.

**Test.** `TestOffersDoNotJamTheRescue`, which lost 78 of 400 shards before, and `TestOrdersDoNotJamTheSalvage`, which lost 71, each with a planted bug, and the check.
