# A learner that had nearly caught up was told to fetch the shard again

**Found by** the simulation's bound on needless parking: seed 7100025711 at `690a7439`, one of the first 4,000 seeds since that commit.

**How it showed.** In a wave, two learners each got their copy after 13 s and began to replay the log. One had taken 600 of 1,100 entries in 40 ms. Both were then told to fetch the shard again, and the shard parked 4 to 6 s later. No write was lost.

**Cause.** `shortenCatchUps` (`replica/survivors.go`) chooses a snapshot whenever the missing log is over twice the shard, however fast the member is taking it, and sends no entries meanwhile.
That is right where bytes are the cost. In this seed a snapshot takes up to 15 s whatever its size, as one might behind a busy source. It has not been shown on real processes.

**Fix.** A member that has just had a copy gets both the order and the log, and whichever is quicker ends the other. No rate need be judged.
That holds only while another survivor has every answered write, so the last hope of a shard still has its link for the copy alone.

**What else was tried.** Half a second of the log first, and a snapshot only if that rate would need over half of the time left ([patch](replay-given-up-for-a-slow-copy.patch)). It was not kept.
`writers_outrun_the_last_voter.py` then lost writes in one run of three. And seed 41 at `a8d7a72a` still parked: with checkpoints of 256 bytes the spool had a run for every entry or two, and a leader reads one run at a time, at 20 ms each.

**Cost.** Where bytes are the cost, the second copy shares its link with the log.

**Test.** The story `replay_races_a_second_copy`, and the check of every seed.
