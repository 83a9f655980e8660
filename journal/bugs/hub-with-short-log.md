# A shard had no leader, though a voter reached a majority

**Found by** a model-made test of the documented limits, and by seed 2710000130 at `805eb72`, in which two voters reached a majority and both had short logs.

**How it showed.** Two voters were dead, a third had missed the last write, and the link between the two that had it was cut. Writes got `NOTAPPLIED` for all of the 40 s tried. No answer was wrong.

**Cause.** A voter that reaches a majority but has the shorter log cannot win. The others cannot collect three votes.

**Fix.** That voter passes on a longer log's requests for votes, and the answers, unchanged (`replica/hub.go`). The winner cannot commit, but gives it the log as any leader would, and steps down. Then it wins itself.
The simulation no longer excuses such a shard.

**What else was tried.** Stalled voters once sent it the entries that it lacked. That [lost a write, and was reverted](../forwarding.md#a-hub-with-a-short-log). Now only an elected leader changes a log.
Three details of the relay came from runs with random cuts among the voters, of which the first version failed 8 in 1,200, and the last none in 6,000:

- A winner stayed only if a vote had come by relay. Over one-way links the request goes round and the answer comes directly, so now every new leader stays.
- A hub served a candidate that could not hear it, and so could never give it the log.
- A relayed request made a voter with a still longer log campaign at once. The candidate gave way to it every time, though that one could not win.

**Cost.** Such a shard takes two elections. A new leader that loses its quorum stays for up to 3 s while a voter that answers lacks its first entry. Hubs and voters of older releases take no part.

**Test.** The story `election_through_a_hub`, `TestAHubTakesOverWhateverItsLog`, `TestManyCutsAmongVotersCostNoRequest` and `test/faults/stops/hub_with_short_log.py`.
