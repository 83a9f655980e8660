# One stale seed made recover roll back a healthy cluster

**Found by.** A model-made test of founding, recovery and the status.

**How it showed.** The first node was off while the fleet turned over, and came back at a new address. Given as the first of two seeds, it made the status advise `recover`, which rebuilt every shard from its disk. When the two parts met, 64 of 64 keys went back to old values (test/faults/recover/stale_seed_recover.py).

**Cause.** Every command took the first seed's answer, and `recover` began its census from that one table.

**Fix.** Commands ask every seed (`admin/seeds.go`) and believe one that hears most of its cell. `recover` and `standbys` give each seed the whole timeout, and the census starts from all their tables, so it meets the live leaders. Seeds in different clusters are refused. A status that may be a left-behind machine's says so first, and `standbys` refuses to act on it. If `recover` is given only the stale seed all the same, the planner no longer drops the live history when the two meet: it halts the shard and names both (`planner/fork.go`, and [its sequel](two-histories-lose-one.md)).

With only the stale seed, the rebuilt shards still served old values until the two parts met (test/faults/copies/stale_seed_serves.py). `recover` now refuses when no survivor has had a leader or heard a lost machine
since it started or woke, and the lost machines could have moved a shard alone (`admin/evidence.go`).

**What else was tried.** Refusing for good is not possible. A node whose whole fleet died just after it stopped has the same disk and gets the same answers as one whose fleet moved on, and it holds the last copy.
Only the operator can tell them apart, and says so with `--nothing-else-runs`. Naming the lost machines is no such word, since those that the stale node knows really are gone.

**Cost.** A dead seed delays a status by up to 0.4 s, or 1.1 s if no seed is in touch with its cell. It delays `recover` and `standbys` by 3 s, as does a seed given by another name than it advertises. A power loss that also takes most voters for good needs the new flag, unless some shard has a leader. A shard with two histories is down until an operator gives one up.

**Test.** `TestAStaleSeedIsNotBelievedBesideALiveOne`, `TestRecoverAsksTheMachinesOfEverySeed`, `TestAStaleSeedAloneSaysSoAndSetsNothing` and `TestSeedsOfTwoClustersAreRefused` in `internal/ops/admin`; `TestALiveHistoryThatNoRecoveryFencedIsKept` in `internal/core/planner`; `TestAShardWithTwoHistoriesTakesNoRequest` in `internal/core/node`.
`TestRecoverGoesByWhatTheOnlySurvivorHasHeard` in `internal/ops/admin` has the refusal.
