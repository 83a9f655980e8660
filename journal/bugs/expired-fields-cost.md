# A hash's expired fields made reads slow (open)

**Found by** a model-made test of the third release on real processes.

**How it showed.** `HSCAN` met the limit on work among expired fields (`test/faults/commands/scan_expired_fields.py`).

**Cause.** Until the sweep removes them they are rows, which a read had to pass.

**Fix.** A page of `HSCAN` ends after 1,000 of them. Where every field expires, whole reads and random picks go by the order of expiry.
`COPY` wrote every stored row, and was refused at 80,000 expired fields. If most have expired it now writes only the others.
**Still open:** in a hash that also has a field which never expires, `HGETALL` and its kin pass them all. They used to look each one's expiry up, and about 500,000 met the limit on work.
They now read values and expiries side by side, and count the expired rows as deleted ones (`command/lapsed.go`). On real nodes `HGETALL` past 800,000 took 0.6 to 1.2 s, where it had failed after 4 s. So it is answered, but still slow.
Nothing stored leads to such a field, and existing hashes would lack a new index.

**What else was tried.** See [large-ranges.md](../large-ranges.md#expired-fields). On paper, keeping lasting fields in the order of expiry, at a time that means never.
The first `HEXPIRE` on a large plain hash would have to rewrite all of it, and an earlier release's `export` would take that time for a real one.
An index that is built bit by bit, once most fields have a lifetime, would work. It is a new kind of row for the sweep, copies and backups, and was not built.
Naming up to eight lasting fields in the hash's own row was built, and passed the open test: `HGETALL` touched 4 rows. But with nine it touched 36,646, and 28,122 if the one lasting field was there before the first lifetime, which is the usual case.
So it fitted the test and not the bug, and was not kept.

A model-made comparison sent 400,000 random hash commands to real nodes and to Valkey 9.1, while fields expired every 400 ms. Only `HLEN` differed: Valkey counts an expired field until it has reclaimed it.
With the length of Valkey's `HKEYS` in that place, 345,000 of those commands had no difference.

**Cost.** A page may be empty.

**Test.** `TestExpiredFieldsDoNotAddToACommandsCost`, which fails without either part, `TestACopyLeavesExpiredFieldsBehind`, `TestExpiredFieldsTakeNoReadPastTheLimitOnWork` and `hgetall_past_expired_fields.py`. `TestOpenBugAFieldThatNeverExpiresMakesAReadPassTheExpired` is expected to fail.
