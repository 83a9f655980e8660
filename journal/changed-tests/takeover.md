# Tests of what takeover replaced

- `TestPoolMatesAreProbed` and `TestLateNodesDoNotPutOffTheVerdictOnAPool` (`router`) required a gateway to take a lost pool for dead soon, the second within 300 ms and beside late nodes. That served only to move calls, which a takeover now does without a verdict, so the probes of pools are gone.
  `TestNoCallWaitsForTheVerdictOnALostPool` (`detsim`) loses a pool beside a late node, and allows no read or write more than 80 ms.
- `TestASlowMachineIsFoundSoonAfterASharedTrouble` stopped waiting when the machine had no leaders, and then required its verdict. A takeover can now come first. It waits for both, within the same 2 s.

**Checked** by a model that did not write the change. The new test judges the calls themselves, in the same trouble, and by a shorter limit than the verdict had.

Two plants moved. A gateway's suspicion timeout now decides verdicts only before format 8, so the plant that fixes it is caught by `TestUnderOverloadALatePing…`, and no longer by the storm `burst`. The plant of second tries that ignore queues also removes the new term for them.

`TestAShardHealsWhileEachRowIsSoundSomewhere` required its one seed to meet a patch with holes, which depends on the order of the mends. The shard healed all the same. It now plays four seeds, requires each to heal, and one at least to meet such a patch.
