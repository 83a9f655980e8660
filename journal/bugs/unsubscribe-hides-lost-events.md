# `UNSUBSCRIBE` ends before the events of confirmed writes have come (open)

**Found by** a model tester, on real processes, on the way to 0.9.

**How it showed.** An `MSET` of 5,000 keys was confirmed, and a subscriber of their events then unsubscribed. It got none of them, and stayed connected.

**Cause.** The events were still in their shards' outboxes. `UNSUBSCRIBE` takes its place only among the exchanges' messages.

**Fix.** Not tried. It would have to wait for the outbox of every shard.

**Test.** `unsubscribe_hides_lost_events.py`.
