# A standby that its leader could not reach was called up

**Found by** a model-made test that followed earlier testers' leads.

**How it showed.** The one link between an idle leader and its standby was cut, and a follower got a notice. The shard had four working voters for over two minutes (`test/faults/network/unreachable_standby.py`).

**Cause.** An idle follower owes no answer, so it counted as caught up. One that was known to be silent became a learner all the same, and an order to add a silent machine was dropped. The planner, which heard that machine, waited.

**Fix.** Before a leader promotes a standby or adds a future voter, that machine must have answered it within the last second. Otherwise it probes, once for all its shards, and keeps the order meanwhile.
If no answer comes it hands over, once for each configuration, and its successor gets the order (`replica/reach.go`).

**What else was tried.** At first a transfer could begin while the order waited, which dropped it. Two stories showed that.

**Cost.** Such an order may wait for a round trip and a tick of 5 ms. A link that is cut within that second, or later, still costs the planner's two minutes.

**A second fix.** A run of all the checks failed this one, as did 3 of 34 further runs, against none of 24 on release 0.8, and none of 24 after this fix. A build that logged its orders showed why. The planner's order came before the news of the notice, so the leader handed over to the very voter that was leaving.
That one handed the lead back, and the one handover was used up. The lead now never goes to the voter that the order replaces. Why 0.8 did not show this race was not traced.

**Test.** The stories `standby_out_of_the_leaders_reach` and `standby_out_of_reach_before_the_notice`, which failed before the second fix.
