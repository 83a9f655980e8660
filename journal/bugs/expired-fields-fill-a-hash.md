# Expired fields kept a hash full

**Found by** a model-made test of the clients.

**How it showed.** Just after 125 MB of its fields had expired, a hash with an `HLEN` of 1 refused writes as over its limit. That ended with the sweep, some seconds later.

**Cause.** The limits on members and bytes went by what is stored.

**Fix.** A write that would take a hash past a limit first removes as many expired fields as it needs (`command/collection.go`).

**What else was considered.** Taking off the expired fields' share, as for a sorted set's detached members. Many small ones would then excuse large live ones, and a hash could store more than a restore takes.

**Cost.** Such a write also does that much of the sweep's work. If it has to remove tens of thousands of tiny fields, it can meet the limit on work in place of the limit on size.

**Across tags.** A script that added 1.8 MB to such a hash ran out of time, since each round found only a few of the fields to remove.
It now [runs at the hash's shard](../beside-the-data.md) (`test/faults/transactions/full_hash_script_across_tags.py`).

**Test.** `TestExpiredFieldsDoNotFillAHash`, and `test/faults/commands/expired_fields_fill_a_hash.py`.
