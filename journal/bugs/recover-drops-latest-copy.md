# `recover` deleted the only copy of the latest writes for a bad block

**Found by** a model's reading of the code, and then shown on real processes.

**How it showed.** Of two survivors, one lagged by 400 confirmed writes, and the other had them all and a few bad blocks. `recover --accept-data-loss` rebuilt the shard from the first, and those keys read as nil. The plan did not mention the longer copy.

**Cause.** The plan passed over unreadable copies, and spared them only if no other was left. The rebuilt shard then removed them as former members.

**Fix.** The command first has a longer, damaged copy [mended](recover-from-bad-block.md), and then uses it. If that fails, and the sound copies cannot show that no saved write is missing, it leaves the shard down and names the copy, unless `--discard-damaged` is given (`admin/plan.go`).

**What else was tried.** Nothing. Adding the longer log to the sound copy works only if that log reaches back to it, and a mend then works too.

**Cost.** Such a shard waits for the operator. No tool reads the rows that are kept.

**Test.** `TestRecoverBesideABadBlock` in `internal/ops/admin`, and `test/faults/recover/recover_drops_latest_copy.py`.
