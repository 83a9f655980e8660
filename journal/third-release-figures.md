# The third release on separate machines

These figures of `19472a2` were in the manual until newer ones replaced them. Unlike those, they last until the end of the rebuild.

The nodes had virtual machines of two cores with real disks and 2.2 GB each, and the load was 7,200 operations a second. These machines tunnel their network on their own cores, and
**their hosts were busy with other tenants:** three nodes led no shard by the end of each full run, as slow machines do. The runs are `bench/fleet/wave.yaml`, played [across boxes](../docs/simulator.md#across-boxes).
Each p99 is that of the worst ten seconds, in ms. No request failed, and no write was lost.

| A quarter of the spot nodes get 30 s of notice | Reads, calm | In the wave | Writes, calm | In the wave | Longest stall, ms | Five voters, s | Standbys, s |
|---|--:|--:|--:|--:|--:|--:|--:|
| The first ten seconds, with little data: worst of three | 13 | 31 | 24 | 70 | 479 | 4.5 | |
| To the end of the rebuild | 10 | 28 | 21 | 168 | 606 | 3 | 245 |
| The same, begun with a quarter of the standbys missing | 17 | 61 | 37 | 178 | 612 | 18 | 244 |

So on such machines writes exceed the promised 50 ms, during the promotions and again during the rebuild. The second row is from before promotions went in batches.
The third's standbys went missing in the bulk load, probably because [disks hung](release-0.7/placement.md#standbys), as they did in a later run. In both, voters on the slow hosts later fell behind for a second or so.
