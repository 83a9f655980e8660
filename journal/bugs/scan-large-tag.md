# `SCAN` failed at one large hash tag

**Found by** a model-made test of the documented limits (`test/faults/commands/scan_large_tag.py`).

**How it showed.** With 300,000 names of 75 bytes under one tag, `SCAN 0 COUNT 100` gave `ERR the reply exceeds the limit` each time, so the database could not be listed. A narrow `MATCH` worked.

**Cause.** A cursor was a hash of a tag, so a page could not end within one.

**Fix.** A name belongs to one of 128 parts by its own hash. A page that outgrows a reply keeps half of the parts that it had, and its cursor names the next part in 7 more bits (`command/page.go`).
That needs no state, and no key comes twice or is missed when others are deleted. Shards have no part in it.

**What else was tried.** Nothing was built. Keeping to 14 digits would take bits from the tag's hash, and a neighbouring tag could then be listed twice.

**Cost.** Each such page reads the whole tag. Its cursor has up to 16 digits, and an older gateway refuses it. The limit is now about 2.5 GiB of names in one tag.

**Test.** `TestAScanListsTagsThatAreLargerThanAReply` in `internal/redis/command`.
