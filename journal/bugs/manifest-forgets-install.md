# A damaged end of the manifest brought back an older replica, which voted

**Found by** a model-made test of power cuts and damaged disks (`test/faults/damage/manifest_forgets_install.py`).

**How it showed.** A lagging voter installed a snapshot, saved a write with two others, and crashed. With one bit flipped in its manifest's last byte it
started again beside the two voters that lacked the write. The write was rolled back for good, and nothing was logged.

**Cause.** A bad last batch of the manifest passes for a torn one, so the replica from before the install returned. The log's records belonged to the
installed replica's life, and replay skipped them. The mark in memory is checked against the log alone, so the replica resumed as current.

**Fix.** The manifest has a position that rises with each edit and survives rewrites. The log names it in the first batch after each edit, and a replica's first promise
waits for such a batch. A start that finds the manifest behind the log treats it as a damaged log: every replica is blank until admitted.
That covers a lost or zeroed tail, an older manifest, and a rebuild by `recover` too. The position is the salt plus the batch's number, so no stored format changed,
and earlier releases skip the record as one of a shard that they do not hold.

**What else was tried.** Nothing was built. Blanking a replica whose last record is of another life was set aside: lives have no order, so a power cut just after an
install would blank a replica that had forgotten nothing.

**Cost.** About 20 bytes of log for each edit. The loss of any edit that the log names blanks all the node's replicas, even if it held only the table of machines.

**Test.** `TestAManifestThatLacksWhatTheLogRestsOnIsDamage` in `internal/driver/store`.
