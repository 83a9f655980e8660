# Tests changed for anchors that return

| Test | Old | New | Why it is as strict |
|---|---|---|---|
| `test/faults/placement/replaced_anchor_returns.py` | Passed if `recover --accept-data-loss` found every shard, and all were healthy a minute later | All must be healthy within a minute without `recover`, and the traffic's record is judged | The story is the same, and it allows less |
| The planted bug "an anchor that was away is dropped" | Its test failed on the copies ordered | The same test fails on its next line, the shards without an anchor | The planted anchor is now awaited, and never votes again. The test is unchanged |
| The simulation's check of health (`detsim/heal.go`) | No standby may be on a machine that has gone | One on an on-demand machine may, until the check at rest. That requires it to be gone, and allows ten minutes more only then | **It is looser by exactly the new wait,** which `TestEveryAddressIsDealtAfreshAndNoSeedIsLeft` failed on. Five voters are needed as soon as before, and `TestAnAnchorIsAwaitedButNotForEver` requires the wait to end |
