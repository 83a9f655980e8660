# After a dropped backlog the shipper never caught up

**Found by** a model tester, on real processes (`shipper_is_stuck_after_a_dropped_backlog`).

**How it showed.** One shard had dropped its changes, and then kept over 1 GiB more. The shipper took 7 to 10 GB, cut one segment that was too large to write, and tried that for ever.

**Cause.** A lost part of a transaction was missed only at the end of its shard's backlog. Everything that waited for it was held until then, and released at once.

**Fix.** Once memory is short, a transaction from before the last gap does without its part in a shard that has been fetched past its date. The base that the gap calls for has it whole. A segment also takes only twice the budget, and the rest waits. In the script the shipper now took 1,355 MiB.

**A slip on the way.** A release that stops halfway can leave a cursor just before changes that are already stored. A new shipper then named a gap. The model's test showed it, and a resumed cursor now passes over them.

**Cost.** None without a gap. A reader that skips the gap may get such a transaction's parts apart.

**Test.** `TestPartsThatWereDroppedKeepNoLongBacklogInMemory`.
