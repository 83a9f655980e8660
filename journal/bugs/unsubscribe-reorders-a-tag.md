# An `UNSUBSCRIBE` beside a `SUBSCRIBE` put messages out of order

**Found by** a model tester, on real processes of `0b9cb8f1`. It was never released.

**How it showed.** A subscriber sent both together. In 44 of 400 such changes a later message of one tag came before an earlier one.

**Cause.** Messages of the new subscription wait for its confirmation, and so does all that follows them. That comes after the `UNSUBSCRIBE`'s reply, and so after the old channel's last message, which was therefore let past.

**Fix.** Such a message is dropped. It follows one that the new subscription got, so it was published after the gateway had read the `UNSUBSCRIBE`.

**What else was weighed.** To begin a `SUBSCRIBE` only after the changes before it brings back [Celery's queue](changes-of-subscriptions-queue.md). To let the confirmed channels' messages past too still breaks one publisher's order.

**Cost.** `PUBLISH` may count a subscriber that has sent its `UNSUBSCRIBE`, and does not get the message.

**Test.** `TestAnUnsubscribeBesideASubscribeKeepsTheOrderOfMessages`, `test/faults/pubsub/unsubscribe_reorders_a_tag.py`.
