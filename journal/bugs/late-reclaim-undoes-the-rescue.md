# AWS took machines late, and their nodes had dropped the notice

**Found by** a model tester, on real processes, with `test/faults/late_reclaim_undoes_the_rescue.py`.

**How it showed.** All spot machines had notice, and 24 shards parked on two anchors. The machines went 10 s after the named time. By then every shard had moved back to them. All needed `recover`, and 10 to 46 confirmed writes were gone.

**Cause.** A node took a spot notice from AWS for a false alarm 5 s after its time, though the metadata service still showed it.
Other notices were kept only by a reminder every 2 s, so by reading a paused process could drop those for a moment too.

**Fix.** A notice that was seen ahead of its time, or whose time is only the earliest, is passed to the node as lasting (`cloud.Watch`). No timer ends that.

**What else was weighed.** A longer wait only moves the loss to a later cloud.

**Cost.** If AWS fails to take a machine and leaves its notice in place, the node holds nothing until it is restarted or replaced. Shards that have no other machines stay parked.

**What it leaves.** A spot notice that is already past when a node first sees it cannot be told from such a leftover, and still ends after two minutes.

**Test.** `TestASpotNoticeStandsUntilItIsWithdrawn`, and `TestAShardStaysParkedUntilALateCloudTakesItsMachines` with a planted bug.
