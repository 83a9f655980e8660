# Doomed voters stopped waiting for the machine that stays

**Found by** a model tester, on real processes at `92107043`, in two ways. Reading for the same mistake found a third, and the simulation showed it.

| What happened | What `recover` lacked | Cause |
|---|---|---|
| Two of five notices came 4 s after the others (`notices_seconds_apart_lose_writes.py`, three forms) | 7 to 1,566 confirmed writes | A member with a later deadline passed for a survivor |
| The anchor's disk stalled across the deadline (`stalled_anchor_is_written_off.py`) | 1,087 to 2,470 | An ailing member was no survivor, not even an absent one |
| The only new copy crashed and was dropped. Then the other nodes restarted, or their deadlines moved | Acknowledged entries, on each of three seeds | Each replica kept one dropped survivor, in memory, and only while its own deadline stayed within 3 s. An overdue deadline moves all the time |

**Fix.** The first two ended with [the rule for every deadline](copy-lacks-the-writes-of-its-fetch.md), which goes by whether a disk outlasts it, however its machine is now.
For the third, the shard's configuration names every member that was dropped in the wave while silent or ailing (`replica/absentees.go`). So it is on disk, in snapshots and in a split's child. It is struck out when no member is doomed.

**Cost.** While such a machine is named, three voters are doomed and no survivor takes the log, writes are refused. That now also holds if it was dropped when only one member had notice. A withdrawn wave may cost one more configuration.

**During an upgrade.** The list needs format 7. At first each replica remembered what it had seen until then, and `TestADroppedSurvivorIsMissedDuringAnUpgrade` lost about 100 entries once they had restarted.
Below format 7 every silent or ailing machine that would outlast the wave now counts, member or not, which refuses more writes. A leader of release 0.8 still has all three bugs, which [upgraded nodes can mend only in part](old-leader-loses-writes.md).

**Test.** `TestNoWriteRestsOnSurvivorsThatAreDoomedThemselves`, `TestNoWriteIsSavedWhileTheSurvivorsDiskStalls` and `TestADroppedSurvivorIsMissedForTheWholeWave`, each with a planted bug.
