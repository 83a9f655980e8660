# Older, renewed and imported lifetimes had no timely event

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** 85 or more of 100 sessions that were renewed after `x` was turned on had no `expired` event after 30 s. Nor had 115 of 200 keys that had moved in live, after 20 s.

**Cause.** Only a write that brings an expiry nearer sets an alarm, and only while events are on. A follower's writes have them off.

**Fix.** When `x` is turned on, or a follow ends, the sweep goes over the shard once and gives each lifetime its alarm (`command/arming.go`). Its place is a row in the queue of deleted collections, so it outlasts leaders and splits.

**What else was tried.** On paper, a mark in each key's record, which changes the format of every row and leaves untouched keys late. And alarms during a follow, which would ring ten times a second for each key that the source has yet to delete.

**Cost.** That pass goes at the pace of a deletion, and writes an alarm for each key with a lifetime. A key that expires before the pass reaches it is told of then. A shard that had `x` on under 0.8 is not armed until `x` is turned off and on.

**Test.** `TestLifetimesFromBeforeTheSettingHaveTimelyEvents`, `renewed_lifetime_has_no_alarm.py` and `moved_keys_expire_unannounced.py`.
