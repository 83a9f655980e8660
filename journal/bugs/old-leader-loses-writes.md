# A leader of release 0.8 loses the writes of a wave (open in part)

**Found by** a model, by playing [the bugs of that release](survivors-written-off.md) during an upgrade.

**How it showed.** Five machines of 0.8 had notices 4 s apart, and an upgraded one joined on a thin link. In four runs of six, 36 to 291 confirmed writes were lost, and in two of those a whole shard.

**Cause.** That leader takes a doomed voter with a later deadline for a survivor. Its writers outrun the new copy, and fill its link.

**Fix.** 0.8 takes no writes while it is told that its shard is being salvaged, and no member that stays has caught up. An upgraded node with a new copy now tells it so, in the leader's last minute (`replica/oldleader.go`).
The copy then ends, votes and takes the lead. In 13 runs of 13 no write was lost, and in the 12 whose output was read no shard needed `recover`.

**What else was tried.** Telling it only in the last 15 s, to spare the writes of most copies, lost 1 to 29 writes in 3 runs of 13.
Upgraded nodes cannot take the lead sooner, since they do not vote yet. Where one does, 0.8 already hands over to it.

**A stall that the fix brought.** A model tester replaced a whole fleet of 0.8 with one notice, and writes stalled for 2.5 s or failed (`test/faults/upgrades/upgrade_by_replacement_stops_writes.py`).
With one deadline, 0.8 holds its writers back by itself. So it is now told only if it outlasts three other doomed machines by over 3 s.
The loss stayed away in four runs of four, and the stall in seven of eight, on a very busy box. Six of the seven ran a build that would have crashed on sending the message. The eighth stalled for 2.5 s, and was not traced. The build before the fix held in six of six.

**Cost.** During an upgrade, a shard whose every copy has notice, with deadlines that far apart, refuses writes until its first new copy has ended. That can be over 2 s.

**What is left.** A node that is down can say nothing, and neither can a fleet that has no upgraded one. Writes of the second before a copy falls behind are confirmed too. No change to this release can reach those.
A model tester gave deadlines of 30, 32.5 and 35 s, and lost 24 to 64 confirmed writes in 3 runs of 8 on a busy box. The leader is then under 3 s behind the others, so it is not told. A build that always tells it lost writes in 2 of 8, so that is not the whole cause, which was not traced.
With one deadline for all, a copy that crashes just after its fetch still lacks the writes made during it.

**Test.** `TestALateCopyStopsTheWritesOfAnOldLeader`, with three planted bugs, and `test/faults/upgrades/old_leader_loses_writes.py`, [which was wrong](../changed-tests/old-leader.md). `old_leader_writes_off_a_survivor.py` and `old_leader_between_two_deadlines_loses_writes.py` show what is left.
