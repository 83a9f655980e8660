# What a bad block may cost

One failed checksum used to set a whole node aside, and nothing read cold rows. In a test, three nodes each had one flipped bit, in three
different shards. Ordinary overwrites started merges on all of them at once, all three started again as new nodes, and every shard lost its majority.

| Option | For | Against |
|---|---|---|
| Delete the replica at once | A few lines: a missing replica already comes back blank | The same shard damaged on three nodes loses its majority. A last copy is deleted for one block, and a scrub makes that likelier |
| Make it blank at once, and keep its rows until a snapshot replaces them | Nothing is deleted early | It still stops voting, so three of them still stop the shard |
| Keep its log and vote, and replace only its rows | It never stops counting | A second kind of install, which keeps a log that is ahead of the snapshot, in the part that is hardest to get right |
| **Keep it voting until its leader says that the shard can spare it, and then delete it** | Reuses the return of a blank replica. Damage heals one replica at a time | Two more messages. Under a leader of the release before, which drops them, it waits |

The last was chosen. Damage to rows breaks no promise, since votes and acknowledgements rest on the log.

A failed read used to stop the node, so no wrong result could leave. Now the one job that met the block is thrown away. The
simulation's bad blocks make rows look missing, as the store's do, so a result that slipped through would break a history.

Its first 600 seeds found what I had missed: `recover` chose the survivor with the longest log, also if its rows were damaged, and
that shard could then never gain a member. A recovery now passes such a replica over.

The scrub holds a file only during one read. Holding a shard's tables for its turn, as a merge does, would keep 200 MB of deleted rows
for over three minutes at 1 MiB/s, on a disk that may be full.

## Beside a standby

The rule predates standbys. It deleted a voter while a whole copy stood idle, and a pool and one machine lost during the copy then took the majority.
The leader now swaps the two first, and waits for a standby that is still being built. It does so unasked: only it hears of the damage, and a new field
in reports would have made the repair depend on the planner. The price is that it does not look at the spread, which the planner mends afterwards.
