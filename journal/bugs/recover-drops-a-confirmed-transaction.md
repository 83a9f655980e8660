# `recover` had shards that it did not name drop a confirmed transaction (open in part)

**Found by** a model tester, on real processes.

**How it showed.** A `MULTI` on two shards was confirmed. One shard's machines then died, with the gateway. After `recover --accept-data-loss`, the other shard lacked its part too, though the plan had not named it.

**Cause.** A client is answered once all tries are saved. The recreated shard had no record, so it answered as one that had never taken its try.

**What else was considered.** To commit instead is wrong. Had the lost shard refused its try, as for a broken `WATCH`, the client would have been told so, and the survivor would hold just the same try. So no rule on the survivors is right in both cases.
Only a second saved round before each answer could tell them apart. That would slow every write across shards, to keep half of a transaction whose other half is lost. It was not built.

**Fix.** The transaction is still dropped, but no longer unannounced. Before it changes anything, `recover` asks every cell for its open transactions. Its plan names each shard that has one with a shard at risk, and some of its keys.

**Cost.** One more question to every machine. Nodes of 0.8 tell of none.

**Test.** `TestAPlanNamesTheSoundShardsWhoseTransactionsItMayDrop`, and `test/faults/recover_drops_confirmed_transaction.py`.
`recover_drops_a_sound_shards_part.py` shows what is left.
