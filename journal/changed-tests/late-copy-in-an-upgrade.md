# A late copy in an upgrade

A review made by a model that did not write the changes. It ran only the new unit test.

`TestUpgradeFromTheLastRelease` failed once. A released node emptied in 0.4 s, and stopped 0.25 s later with `emptied=false`.
A new planner had heard of its notice 0.5 s late, and probably sent it a copy. The logs do not show the copy itself.
A node that gains a replica while it lingers now stays until it is empty again, or until its deadline.
`TestAReplicaGainedWhileLingeringDelaysTheStop` fails without that change, and passes with it.

Neither changed test is as strict as before.

| Test | Old | New | What is lost |
|---|---|---|---|
| `reclaim` in `test/upgrade` | Every reclaimed node stops empty | An older node need only have been empty once since its notice | It may stop with any number of replicas, even at its deadline. That also excuses this tree's code, which is the older in `TestUpgradeToALaterRelease` |
| `TestTeamsOutlastTenWaves` | Four fleets with `-large` | The two whole cells also need `-full-cells`, which CI does not give | Bounds on prompt peers, skew and bytes moved after waves at 1,300 shards. The two small fleets keep every bound |

The first is justified for the released binary, which cannot be fixed, and should be confined to it.
The second trades coverage for time: run it with `-large -full-cells` before a release.

After this review, the exemption was confined to the released binary, and to a stop before its deadline. The whole cells' check that needs no wave runs in CI again.
