# `recover` had shards that it did not name drop a confirmed transaction

**Found by** a model tester, on real processes.

**How it showed.** A `MULTI` on two shards was confirmed. One shard's machines then died, with the gateway. After `recover --accept-data-loss`, the other shard lacked its part too, though the plan had not named it.

**Cause.** A client is answered once all tries are saved. The recreated shard had no record, so it answered as one that had never taken its try.

**What else was considered.** To commit instead is wrong. Had the lost shard refused its try, as for a broken `WATCH`, the client would have been told so, and the survivor would hold just the same try. So no rule on the survivors is right in both cases.
Only a second saved round before each answer could tell them apart.

**Fix.** At first the plan only named those shards, which it still does for gateways of 0.8. Now the second round is built (`txn/confirm.go`): a request is answered once each of its shards has saved its part as applied.
The steps are those that existed, sent at once, so nodes need no change. The train gives up its keys before that round, and the next one carries its steps. The gateway's hints, which ended locks without an entry, are deleted.
To wait only for the home's decision would not do, since the home may be the shard that is lost. A train that commits after its hold, as in a paused gateway, counts only steps that still find their try.

**What failed.** At first only the requests on the silent shard failed. The connection's simulation then found later writes of their other keys confirmed behind them. Those now fail too.

**Cost.** With calls of 1 ms, a lone write across shards takes 2 ms for 1, and two calls to each shard for one and a bit. An ordered pipeline across tags pays that for each batch. Throughput on real processes was not measured.
If a shard goes away between the rounds, or both do not fit in the hold, a write that has committed gets `UNKNOWN`.

**Test.** `txn/confirm_test.go`, whose three tests failed before, and `test/faults/recover/recover_drops_a_sound_shards_part.py`. `TestAPlanNamesTheSoundShardsWhoseTransactionsItMayDrop` has the plan.
