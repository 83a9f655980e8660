# A cut-over took any ended feed of a retired cluster for its last

**Found by** a model tester, as a lead from the code. It was then shown on real processes of 0.10.

**How it showed.** A cluster had ended two feeds, with an order between them. `backup --cut-over` on the first feed's place said that the feed had "all that it took", and exited with 0. A move out runs the same step.

**Cause.** The command asked only whether the feed had ended, and whether the cluster was retired.

**Fix.** The seal of a retirement names its feed. The command fails if that is another feed, or if the cluster keeps changes for another.

**Cost.** None. A retirement whose end was written by 0.10 has no seal, and is still taken on trust.

**Test.** `old_feed_is_taken_for_the_last`.
