# A shard died with its only new copy, beside an idle machine of the same pool (open in part)

**Found by** a model, by reading. A story in the simulation then lost the shard.

**How it showed.** All voters had 30 s of notice, and a copy took 18 s. Two machines of one pool stayed. One fetched the shard, and died after 16 s. With the two in different pools the shard lived.

**Cause.** A pool has one of a shard's voters, so the planner ordered one copy. A spare began only once that voter led.

**Fix.** If a shard's only lasting copy has been on its way for a second, and no other pool has a place, an idle machine of the same pool fetches it too (`planner/secondcopy.go`). That waits behind every rescue.

That copy was thrown away when the first ended, and a spare begun afresh. With copies of up to 10 s in a notice of 20, it came too late on some seeds.
Now the voter orders the spare from the machine that it has just dropped, which goes on with its fetch, and the voter keeps the log for it. None of 150 seeds loses a write (`TestTheSecondCopyBecomesTheSpare`).

**Cost.** One more copy in such a wave.

**What is left.** With no second machine free, the shard is still lost, and the writes of the notice with it.
Those writes could be refused while only one copy is under way. That would save no shard and no earlier write, and would bring back [the stop of writes for a whole copy](new-leader-stops-writes.md), which `TestTheOnlyNewCopyIsStoredWithTheWritesOfItsFetch` forbids.
That was not built.

**Resuming a fetch: built in parts, and unfinished.** A machine that only restarts has 14 s left for a copy of 18, so it must keep what it had.
[The patch](one-pool-fetches-one-copy.patch) has three parts. Each passes its test. Time ran out before they were joined, so the attempt has not failed.

| Part | Result |
|---|---|
| The simulated fetcher keeps its progress, and its source the snapshot | The open test passes. With one write acknowledged before the restart the shard was still lost: the next order asks for a later snapshot |
| The node pledges from the kept snapshot's index, so that the leader sends the entries again | The shard lives with that write too. The test does not read it back |
| The real receiver also writes a last copy's stream to a file. The source holds the snapshot for 30 s, checks the sum of what was kept, and skips it | On loopback, with plain bytes for tables, 2 MiB of 18 cross after a restart at 16. A damaged file is refused. After a power loss the source still waited on the old connection and refused, so a request now ends that one |

With this patch and [that for parking](parked-then-one-fault.patch), the simulation's package passes, and so do 300 seeds from 7320000.

Played again later, the simulation's parts saved the shard if the node was down for up to 5 s, and not for 8. So they would cover a crash of the process, and no reboot.
The rest was not built. It would put a second file on the path of every last copy, where a disk may have room for only one.

Still to do:

- The server sets no `KeepDir`, and the real fetcher has no `Kept`. So real nodes gain nothing yet, and the simulation's part alone would only hide the bug.
- The file doubles the disk writes and space of every last copy, in every wave, and a failure to write it fails the fetch. That cost is not measured. Going on in the staged table's own file would avoid it.
- Nothing deletes the file of a fetch that is never ordered again, or bounds the snapshots that a source holds.
- Pledged entries are in memory. A resumed copy may be stored before they have come again, and then lacks acknowledged writes if the voters go. That needs an argument, a story and a planted bug.
- It needs the gate of format 7, and a run on real processes.

**Test.** `TestASecondCopyOutlivesAFirstThatDiesLate`, with a planted bug, and `TestTermARestartBeginsTheOnlyNewCopyAgain`. It was not played on real processes.
