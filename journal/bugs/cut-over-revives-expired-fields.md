# A cut-over brought back a large hash's expired fields

**Found by** a model tester, on real processes. It came with the fix in [cut-over-without-proof.md](cut-over-without-proof.md), and was never released.

**How it showed.** A hash was too large for `DUMP`, and some of its fields expired during a cut-over. The cut-over then failed, since the two sides differed.

**Cause.** Such a key was copied anew once writes had stopped. But fields still expire then. The follower deleted one after the source had been read, and the copy put it back.

**Fix.** A hash with expiring fields that is too large for a digest, or whose digests have not agreed, is read in pages and compared field by field (`fields.go`). One side may lack a field only if that has expired by the source's clock. If they agree, nothing is written.

**Cost.** That reading happens while writes are stopped. With 30,000 fields of 1,400 bytes they stopped for 2.1 to 2.5 s (three runs), and for 4.7 s where the same hash had no field left to expire and was copied anew (one run).

**Still so**, from reading the code. A key that is copied anew can come back if all of it expires just then. So can the fields of a large hash that really differs, which fails the cut-over.

**Tests.** `TestAFieldOfALargeHashMayExpireDuringACutOver`, `TestHashesMayDifferOnlyInExpiredFields` and `test/faults/cut_over_revives_expired_fields.py`.
