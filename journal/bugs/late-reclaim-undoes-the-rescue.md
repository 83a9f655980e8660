# AWS took machines late, and their nodes had dropped the notice

**Found by** a model tester, on real processes, with `test/faults/waves/late_reclaim_undoes_the_rescue.py`.

**How it showed.** All spot machines had notice, and 24 shards parked on two anchors. The machines went 10 s after the named time. By then every shard had moved back to them. All needed `recover`, and 10 to 46 confirmed writes were gone.

**Cause.** A node took a spot notice from AWS for a false alarm 5 s after its time, though the metadata service still showed it.
Other notices were kept only by a reminder every 2 s, so by reading a paused process could drop those for a moment too.

**Fix.** No timer ends a notice: only the cloud does. The rules for false alarms, and the reminders that kept them at bay, are gone.

**What else was weighed.** A longer wait only moves the loss to a later cloud.

**Cost.** If AWS fails to take a machine and leaves its notice in place, the node holds nothing until it is replaced. Shards that have no other machines stay parked.

**What else was tried.** At first a notice that was already past when a node first saw it ended after two minutes, as such a leftover. A node that had restarted, or whose service had been down, then took its shards back before it went.

**Test.** `TestANoticeThatIsPastWhenItComesStands`, `TestASpotNoticeStandsUntilItIsWithdrawn`, and `TestAShardStaysParkedUntilALateCloudTakesItsMachines` with a planted bug.
