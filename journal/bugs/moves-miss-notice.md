# Under an overload of large writes, not every move ends within the notice (open)

**Found by** a model-made test of what [busy-shards-not-parked](busy-shards-not-parked.md) left.

**How it showed.** Sixteen clients repeated a `COPY` of 4 MB on links of 100 Mbit/s, and three of five spot machines got 30 s of notice. In five runs of six, 3 to 6 of 16 shards lacked five staying voters at the deadline.

**Cause.** A trace showed copies of a second that took over 20. Each large write queued at its leader's link for about a second, and a receiver that fetched from there took that for its own queue. Its rate fell from megabytes to 16 KB a second.
Rounds are long at that rate, so it had barely doubled when the next write came. The rests that leaders leave for copies went unused. In the scheduler's model, rescues crawled in the same way.

**Fix.** A path remembers the most that it carried without a queue. If a repair is late, the rate is under a quarter of that, and a whole round meets no queue, the rate goes back to half of it (`scheduler/path.go`).
In the model, with a pace of 4 MiB a second, the worst of 24 cases went from 0.02 to 3.4.

**What else was tried.** Bearing any delay that slowing down had not shortened. In the model it did nothing for delays under its threshold. And receivers that share a link could have taken each other's queues for such a delay, without end.
Letting a repair that is far behind [bear jitter](rescue-crawls-through-jitter.md), as a rescue does, held in seven runs of eight. That is no gain, so it was left out.

**What is left.** The copies that are still slow come from machines that stay and lead busy shards. A receiver prefers them for being in its zone, and keeps to them, while doomed replicas with idle links could send the shard in 2 to 7 s.
With every repair preferring a doomed source the check held in six runs of six, against four of six beside them, at a load of about 100. That was not kept: so few runs prove little, and every plain wave would send more between zones.
A receiver has no sign yet of the large writes that would justify it.

**Cost.** A late repair may overshoot a shared link for a few rounds. Its effect on p99 was not measured. A repair still yields to traffic that leaves almost no rest.

**Test.** `TestALateRepairUsesTheRestsBetweenBursts`. `test/faults/waves/moves_miss_notice.py` now held in eight runs of nine, at a load of 47 to 136 on 32 cores, so it stays among the open ones.
