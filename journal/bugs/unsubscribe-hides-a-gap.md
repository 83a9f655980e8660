# `UNSUBSCRIBE` hid a gap

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** 20 messages were confirmed through another gateway, and each counted the subscriber. The nodes then paused for 4 s. Its `UNSUBSCRIBE` was confirmed with none of the messages, and it stayed connected.

**Cause.** After a hold of 2.5 s, the gateway confirmed the command by itself.

**Fix.** That rule is gone. Like `SUBSCRIBE`, the command waits for its exchanges.

**What else was tried.** On paper, closing the connection after the hold. That loses the other channels' messages in a stall which Valkey rides out.

**Cost.** `UNSUBSCRIBE` waits while its channel's shard takes no writes, and so do the connection's later commands. Its other channels' messages go on.

**Test.** `TestUnsubscribeHidesNoGap`, and `unsubscribe_hides_a_gap.py`. The simulation no longer excuses a subscriber whose `UNSUBSCRIBE` took a hold.
