# Offers of salvages crowded out the rescue, and half of the shards were lost (open in part)

**Found by** a model tester, on real processes (`test/faults/waves/offers_jam_the_rescue.py`).

**How it showed.** All holders of 1,000 nearly empty shards had 30 s of notice, beside three machines on 4 Mbit/s. Those received 43 MB, and 493 and 745 shards had no copy in two runs.

**Cause.** Every doomed replica of a shard that waited for its copy offered a salvage every 300 ms. A machine that leaders are using refuses them all, but each replica learnt that for itself, and forgot it at once.

**Fix.** The refusal says that the machine takes no offer. The node keeps that for 2 s, and lets one replica ask in each 300 ms (`replica/busyheirs.go`). Any other answer ends it.

**The same without leaders.** Their orders are accepted, but were repeated as often. With four holders dead, 843 of 2,000 shards had no copy (the check's argument `leaderless`).
At format 7 a node with over 60 replicas now repeats an unchanged order ever more seldom, down to once in 3 s, and its receiver keeps it for longer (`replica/reminders.go`).

**Cost.** An offer may reach a machine that has become free 300 ms later. If the source of a salvage dies, one with a shorter log takes over up to 3 s later.

**What that left, and why.** On links of 25, 40 and 60 kB/s the simulation still lost 127, 48 and 71 of 400 leaderless shards, and 119, 76 and 11 with leaders.
Nothing bounded the orders by what their receiver took. They queued before the pings, and fetching stood still for up to 15 s while the machines tried to rejoin each other.

**Second fix.** A node with over 60 replicas lines its orders up for each heir, first copies first. It sends 32 and a ping, and waits for the answer and as long again (`replica/heirlines.go`). Word that a shard is carried backs off as orders do.
That saved every leaderless shard, but with leaders it lost more: 177 and 69 at 40 and 60 kB/s. The jam had stopped the leaders, and so let the offers through. Now they worked throughout, too slowly, and every offer was refused for their sake.

**Third fix.** After a quarter of its notice a node compares the shards that leaders have reached with those that are left (`replica/backlog.go`). If they will not finish, its offers say so.
A machine takes those behind the leaders' copies, if it has lately had a moment without any. No shard was lost then from 40 kB/s up, and from 80 up all still moved by their leaders.

At first that time ran from the notice. Replacements that came 10 s late then made 105 of 200 shards stop their writes needlessly. It now begins again whenever the machines that stay have doubled (`TestLeadersGetTheFirstUseOfLateReplacements`).

A model tester found the same on real processes, where it lost up to 378 of 1,000 shards against none (`test/faults/waves/late_offers_slow_the_rescue.py`). With the remedy none was lost in four runs, with 11 to 15.5 s left. At 15.5 s, 71 and 89 writes failed, against 30 before any of this.

These are the shards that that script lost, of 1,000, with 29 s left. Each pair ran side by side.

| Links | Before the second fix | After the third |
|---|---|---|
| 3 Mbit/s | 0 | 0 |
| 2 Mbit/s | 419, 504 | 510, 0 |
| 1 Mbit/s | 970 | 858 |

So real links must be several times wider than the simulation's, and the gain there is not certain. A leader still fetches a salvaged shard again.

**Their cost.** Where leaders would only just have finished, some shards may now refuse writes early, or need `recover`. On a slow link an order is kept for up to 9 s longer.

**What is left.** With leaders, 6 of 400 shards are lost at 25 kB/s and 27 at 20. Their own messages are not paced. The simulation's links do not carry the snapshots.
A fourth try had leaders refuse new members once their node was late. At 15, 20 and 25 kB/s that lost 70, 31 and 23 shards, against 66, 38 and 32 on the same later source. It was not kept.
A model tester took a whole cell of 36 machines, with 5,000 shards in the cluster, on 16 shared cores, before these two fixes. Nothing was lost.

**Test.** `TestOffersDoNotJamTheRescue`, `TestOrdersDoNotJamTheSalvage`, `TestShardsThatLeadersWillNotReachAreSalvaged`, `TestAMachineThatTakesNoOfferGetsFew`, four planted bugs, the check, and `TestOpenBugMovesCrowdOutTheSalvageOnTheThinnestLinks`.
