# After a mended jump of the clocks, a write landed after its `UNKNOWN`

**Found by** a model-made test of the core, which stepped the clocks of real processes.

**How it showed.** The clocks were an hour ahead for 3 s. 15 s later a gateway was cut off for 2.9 s, and its `UNKNOWN` writes overwrote 160 of 160 that another gateway had confirmed since.
A gateway that started while its own clock and its only seed's were ahead did the same.

**Cause.** A gateway dated its deadlines from the latest time that it had ever seen, in case the clocks had gone back. A shard's lead over the clocks was kept for good too. A leader corrected an estimate that was behind, but nothing corrected one that was ahead.

**Fix.** A leader refuses an attempt as `Early` if it was sent over 100 ms ahead of both the shard's time and the leader's own clock. The gateway takes the shard's time from that reply, and sends the write again.
If an earlier attempt may have applied, the write must keep its distant deadline, so its later attempts lapse at the end of its hold.

A model-made test of that fix put both the gateway's and the leader's clocks an hour ahead, and 140 of 140 writes landed late (`test/faults/clocks/unknown_lands_two_fast_clocks.py`).
An attempt that was dated over a second ahead of the shard's time was then judged by the leader's own clock. [That was not enough](attempt-outlasts-its-hold.md).

Another gave the gateway and a relaying voter one fast clock. Their shared time overrode the leader's correction, and every write was refused (`test/faults/clocks/relay_with_fast_clock.py`). An attempt is now dated by the shard's time alone.

**What else was considered.** A gateway cannot tell a mended jump from a step back, so it cannot drop the estimate by itself. Without the estimate, a write whose first attempt is lost after a step back ends as `UNKNOWN`.

**Cost.** One more round trip for the first write after such a fault. Gateways and leaders of `54dfc73` or earlier lack the check, so restart those gateways after a jump.

**Test.** `TestAWriteThatIsDatedAheadGoesBackToItsGateway`, `TestADeadlinePassesThoughItsGatewayAndItsLeaderAreBothAhead`, `TestAWriteThatWasEarlyIsDatedByTheShardAlone`, `TestAWrongIdeaOfAShardsTimeIsCorrected`, and `test/faults/clocks/unknown_lands_after_mended_jump.py`.
