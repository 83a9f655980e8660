# With the feed on, one RPUSH crashed nodes, and a smaller one made a gap

**Found by** a model tester, on real processes.

**How it showed.** `RPUSH` added 60,000 elements of one byte to a list whose key had 16 KiB. Four of six nodes ran out of memory. With a key of 320 bytes the write was confirmed, and left out of the feed.
A follower took 4.5 s to repeat such a push.

**Cause.** Each member was an edit of its own, and the record copied the key into each. No limit counted those bytes, and the size was checked only once the record was whole.

**Fix.** Edits that differ only in their member are joined, up to 4,096 words a command (`command/capturejoin.go`). Touches, edits and records count toward the request's memory and work while they grow.
A record's size is estimated before it is made. A client's request whose records would pass 18 MiB is refused and changes nothing, where it made a gap.

**Cost.** With the feed on, a request that writes between 18 and 24 MiB is refused. Across shards, edits count toward the limit on written rows beside the rows themselves.
The push above now takes 245 KB of lines with the shorter key. With the longer one the largest node held 82 MiB. A follower applied it in 0.08 s, in one run on a busy machine.

**Tests.** `TestARecordIsAboutAsLargeAsItsWrite`, `TestARequestTooLargeForTheFeedIsRefused`, `feed_edits_crash_every_leader` and `small_write_makes_feed_gap`.
