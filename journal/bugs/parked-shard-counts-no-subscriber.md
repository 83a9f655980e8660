# `PUBSUB` denied a subscriber while its exchange was parked

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** 20 s into parking, `PUBSUB NUMSUB` gave 0 for a connected subscriber.

**Cause.** A gateway counts only while it renews its bell, which is a write.

**Fix.** A parked shard refuses a count that depends on an overdue bell, as in [any outage](outage-counts-no-subscriber.md).

**What else was tried.** On paper, judging bells by the shard's last write. A killed gateway would then count for minutes on a quiet shard.

**Cost.** `PUBSUB` fails while an exchange that it needs is parked.

**Test.** `TestAnExchangeInAnOutageDeniesNoSubscriber`, and `parked_shard_counts_no_subscriber.py`.
