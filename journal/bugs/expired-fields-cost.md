# A hash's expired fields made reads slow (open)

**Found by** a model-made test of the third release on real processes.

**How it showed.** `HSCAN` met the limit on work among expired fields (`test/faults/scan_expired_fields.py`).

**Cause.** Until the sweep removes them they are rows, which a read had to pass.

**Fix.** A page of `HSCAN` ends after 1,000 of them. Where every field expires, whole reads and random picks go by the order of expiry.
`COPY` wrote every stored row, and was refused at 80,000 expired fields. If most have expired it now writes only the others.
**Still open:** in a hash that also has a field which never expires, `HGETALL` and its kin pass them all. One live field beside 20,000 expired ones costs 40,005 rows, so about 500,000 meet the limit on work.
Nothing stored leads to such a field, and existing hashes would lack a new index.

**What else was tried.** See [large-ranges.md](../large-ranges.md#expired-fields).

**Cost.** A page may be empty.

**Test.** `TestExpiredFieldsDoNotAddToACommandsCost`, which fails without either part, and `TestACopyLeavesExpiredFieldsBehind`. `TestOpenBugAFieldThatNeverExpiresMakesAReadPassTheExpired` is expected to fail.
