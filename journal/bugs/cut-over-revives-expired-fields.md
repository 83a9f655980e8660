# A cut-over brought back a large hash's expired fields

**Found by** a model tester, on real processes. It came with the fix in [cut-over-without-proof.md](cut-over-without-proof.md), and was never released.

**How it showed.** A hash was too large for `DUMP`, and some of its fields expired during a cut-over. The cut-over then failed, since the two sides differed. Likewise, a `--writes-stopped` that rightly failed erased the late write from the cluster's hash.

**Cause.** Such a key was copied anew once writes had stopped. But fields still expire then. The follower deleted one after the source had been read, and the copy put it back.

**Fix.** A large hash, set or list, or a hash with expiring fields whose digests have not agreed, is read in pages and compared (`fields.go`). One side may lack a field only if that has expired by the source's clock. Nothing is written, and a difference fails the cut-over.

**Cost.** That reading happens while writes are stopped. With 30,000 fields of 1,400 bytes they stopped for 2.1 to 2.5 s (three runs), and for 4.7 s where the same hash had no field left to expire and was still copied anew (one run).

Streams and sorted sets are still copied anew, and a copy could undo what the follower did meanwhile. Now the key is first watched in the cluster, and the copy is sent once the follower has passed the moment of its reading.
The shard skips it if the key has changed (`TestANewCopyErasesAndRepeatsNoWriteOfTheFollower`). That costs one more read and one more wait for the follower: in `follow_live.py` writes stopped for 2.65 to 2.98 s, against 2.54 to 2.72 s before (three runs each, side by side). One earlier run, on an overloaded machine, took 8.0 s.
A guard on the follower's position was rejected, since any other key's expiry would trip it.

**Tests.** `TestAFieldOfALargeHashMayExpireDuringACutOver`, `TestHashesMayDifferOnlyInExpiredFields` and `TestACutOverComparesLargeKeysWithoutWritingThem`. In `test/faults`, `cut_over_revives_expired_fields.py` and `cut_over_erases_a_late_write.py`.
