# `EXEC` ran though its commands found a watched key expired

**Found by** a model-made test of the clients. Seed 4100001587 of the simulation also showed it at `3913ea9`.

**How it showed.** A client watched a cart and saw its two fields. Its transaction had an `HINCRBY` of the cart and an `LMOVE` across tags, and came just as the cart expired. It ran, and left a cart with one field and no lifetime: 250 of 4,138 that were aimed so.

**Cause.** Each watch is checked in its shard's first prepare, at that shard's time. Commands across tags then run at the latest time of any shard. Until `ec642de`, an expiry in between repeated the attempt, and so checked the watch again.
That missed a shard which was asked again for an undeclared key, since it then counted with its later time.

**Fix.** The first prepare names the next expiry of the keys and watched fields that it read. If its shard has a watch, and the commands have relied on that time having come, the attempt is repeated (`txn/compute.go`). The next one finds the watch broken.

**What else was considered.** Checking the watches on the image. That needs every watched key's rows there, and nodes of earlier releases would not do it.

**Cost.** One more attempt if another key of a watched key's shard expires in the same moment.

**Test.** `TestNoCommandFindsAWatchedKeyExpired`, and `test/faults/transactions/watched_key_expires_in_exec.py`.
