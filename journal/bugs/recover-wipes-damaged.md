# `recover` deleted a shard's last copies for one bad block each

**Found by** a model-made test of the core under faults.

**How it showed.** Three of five voters were lost, and each survivor had one bad block, in different rows. `recover --accept-data-loss` recreated the shard empty. All 400 keys read as nil, and the survivors' tables were deleted. A single damaged survivor fared the same.

**Cause.** Without a leader, copies at different indexes cannot mend each other. The plan passed over every unreadable copy, and the empty shard then removed them. The command also carried out the plan that it made after fencing, even if that was worse than the one that it had printed.

**Fix.** The command leaves such a shard down and names its copies, unless `--discard-damaged` is given. If there is nothing else to rebuild in the cell, it fences nobody. It stops if fencing puts a further shard at risk, or leaves one without a copy (`admin/recover.go`).

**What else was tried.** Nothing. Joining the sound rows of copies at different indexes would serve a state that never was.

**Cost.** The shard stays down, and no tool reads the rows that are kept. A damaged copy was still [dropped for a readable one with a shorter log](recover-drops-latest-copy.md).

**Test.** `TestRecoverDeletesNoLastCopyUnasked` in `internal/ops/admin`, `test/faults/recover/recover_wipes_two_damaged.py` and `recover_wipes_one_damaged.py`.
