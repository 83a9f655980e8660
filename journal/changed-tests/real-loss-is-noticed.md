# `TestRealLossIsNoticed` restarts its gateways

It rolls every disk back, to show that the audit's checks notice a real loss. A gateway now [takes no answer from an older configuration](../bugs/old-disks-of-a-moved-shard.md) than one that it knows.
The test failed once, with tags that took no writes at the end. By reading, a shard's members had changed after the images were taken, so the gateways rightly refused it.

The gateways are now restarted with the rollback. Every requirement is as before: all four kinds of violation must be found, and every tag must take writes.
