# After an outage, `PUBLISH` and `PUBSUB` deny a live subscriber (open)

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** Four of six nodes paused for 17 s. Just afterwards `PUBLISH` replied 0 for two to eight messages that the subscriber got.

**Cause.** A gateway's subscribers count for 15 s after its last renewal, also if the shard could take none meanwhile.

**Fix.** None yet. To count every bell again after a change of leader would revive those of dead gateways. The exchange needs to know when its outage began, and an idle log does not say.

**Test.** `outage_counts_no_subscriber.py`.
