# Which originals may give way in a slow start

`TestACopyOfAWholeCellGivesWayOnContact` starts six originals 3 s apart, beside running copies of all six. It let only the last give way to its copy, and failed in one or two of twelve deals of the delays, at `e31ddf73` too.

**The test was wrong.** Three originals are a majority of some shards. They then elect, and [admit the copies like any restart](../../docs/replication.md#copies). In the failing run the fifth's copy had been admitted seconds before its original started, and no shard needed the original.

**The change.** An original may give way only if its copy was admitted while it was still off, and while at least half of the originals ran. The last one is no longer excused without that, and the other five cases excuse nobody, as before.

It still fails in about one deal of sixteen, by [a bug](../bugs/original-outbids-for-ever.md).

**Checked** by a model that did not write the change, by reading: stricter for the last original and for the other five cases. It is wider only for a copy that a running majority has admitted, which the protocol allows.
