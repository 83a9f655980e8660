# A shipper that had lost the cluster kept its spare out

**Found by** a model tester, on real processes, also in 0.10.

**How it showed.** The active shipper lost its network to the cluster, and still reached the place. The feed stood still beside a spare that reached both. After 30 s it had a gap, though every shard was healthy.
After the loss of a cluster, a `restore --until latest` that was cut short could also not be resumed while the shipper lived.

**Cause.** A shipper wrote a segment in each round, whatever it had heard, and a spare waits for the segments to stop. It took each shard's silence for that shard's fault. The id of a `latest` restore had the last segment's number in it.

**Fix.** A shipper that has heard nothing for 3 s writes no segment without news. A shard's silence counts toward a gap only while the cluster answers something. The id has the number of requests that the moment takes.

**What is left.** A shipper that reaches only some of the cells still keeps its spare out.

**Test.** `TestAShipperThatIsCutOffMakesNoGap`, `TestTheLatestMomentKeepsItsIDUntilItHasMore`, `cut_off_shipper_keeps_its_spare_out`, `latest_cannot_be_resumed`.
