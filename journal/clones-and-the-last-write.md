# Clones and their originals' last write

Such clones [no longer elect](a-new-address-may-be-a-clone.md). This page is about the attempt before that.

A fix was built, and taken back, since it halted shards beside one ordinary copied folder. [Its patch](clones-and-the-last-write.patch) has the code, the tests and the argument.

## The problem

A cell is cloned, and no fact tells a clone from its original. The originals save one more write, and lose power. The clones elect leaders. The originals then return, follow those, and overwrite the write.
`TestOpenBugClonesThatNothingTellsApartBeatStartingOriginalsWithFewWrites` shows it. [An earlier look](copies-never-elect.md) concluded that only a new round of agreement could fix it.

## No rule is free

Take the first original that returns, while the others are still off. It has one write that the shard lacks, and no disk knows whether that committed. Two pasts give it the very same messages:

- All five voters are clones, and the write is saved on two more originals.
- Only its own voter is a clone, and the write reached no other disk.

A round of agreement cannot tell these apart, since the originals that could say are off. If it drops the write, the next original sees the same, and so does the last.
So a whole fix must either halt in the second past too, or count such originals durably across their returns. That changed the question from how to be exact to how to make a needless halt rare.

## Options

| Option | Result |
|---|---|
| Treat a changed address as a copy | A power loss with new addresses would no longer heal |
| Store each commit soon after it, and compare only applied writes | No needless halt. But it adds a sync to idle shards, and leaves the moment before that sync |
| Count the originals that drop a write in the shard's configuration, and halt at the third | No needless halt. But each must wait for a change of configuration while its twin has its id, and an election by three voters leaves only one to count |
| Compare with the end of the leader's log at its election | A first leader that dies leaves an entry of a later term, which hides the write. And the originals may have used the same term and index |
| **A revival records its leader's last write, and the voters that had no later one** | Built. The argument is Raft's own: a saved write is on a majority, which meets every majority of voters |

The last write works where the log's end does not, since a leader that owes a revival now adds no write. So any number of failed leaders leave it as it was.
That hold costs one more commit before a shard's first write, and only after a start from disks alone. Reads do not wait for it, unless they meet a lock or an expiry.

The last applied write is a new field of a replica's state, since a checkpoint may have cut the log. A first plan kept the highest write that was ever logged, which would also excuse a reverted disk.
But a snapshot would have handed one replica's dropped write to another.

## What the stories found

With the record alone, 2 of 40 runs still served the old value, though an original knew better. The halt went only through the planner. Twins share their ids, so the word went to the other process, and the halt lapsed.
An original now also says in its own messages which history has overtaken it, and each replica of that history halts by itself. All 40 then held.

A first form took the leader's last write from its own vote. A candidate can win before that is synced, and then had no record.

## What it costs

`TestTermAnUnsavedWriteHaltsAShardThatAClonedVoterRevived` plays the needless halt. It takes a start of the whole shard from disks, and then the return of a second disk of some listed voter, with a write that is later than any which the shard had at that start.
That voter was an unnoticed clone or a reverted disk. Or it was an ordinary copy, or had one, and the shard took no write between dropping that one and the start. The record names no seals, since an original that has moved to another machine must still keep its write.

To see how often that comes by chance, a build of the simulation drew mostly twins, old disks and power losses everywhere, and left 95% of twins unsealed. In 867 seeds, with 459 twins, 503 old disks and 2,916 such power losses, no replica disputed an election.

## Why it was taken back

That count misled. A model tester's first run of the audit's `TestSharedKeysTwins/after_a_graceful_stop`, on real processes, left 3 of 64 shards halted with two histories. It was one of two runs.
The tester read the logs as follows. A node was stopped in order, and its folder was copied. The original resumed, and was listed in a revival. The copy, behind a cut, took an unsaved write from a leader on its side. It then disputed the revival for good.

The wrong guess was that a needless halt takes a power loss everywhere. Any leader that has just started from its disk owes a revival, and a twin behind a cut can still be given writes.
One copied folder must heal by itself, so that was a weaker promise. There was no time left to mend it and test the mend.

A next attempt should begin with these, none of which was tried:

- Have the record name each voter's seal, so that only a disk with that seal disputes it. That excuses every copy that can be noticed. It also excuses an original that has moved to another machine, which then loses its write.
- One unnoticed clone behind a cut would still halt its shards. So would one disk that is reverted to a write that was later dropped, if the shard took no other before the revival. Only counting the originals that dispute, up to a majority, avoids both.
- Give the simulation that audit's fault, since its random ones did not reach it.

The halt by an original's own messages is useful without the rest. The planner's halt can lapse in the same way when the originals have many later writes, though no test has shown it.

## What the patch would leave

- The record needs format 8. Originals that still run release 0.9, or whose upgrade has not ended, have only the earlier rules. Once it has ended, its change of version passes all older images by.
- Until an original with the write returns, the clones serve old values, as any server does on a snapshot.
- One case is known only on paper. A clone that has the write votes for a leader that lacks it and has a later term. That vote is left out of the record. If its original then takes its place before the leader has listed the revival, the original drops the write, and may be listed in place of the other holders.
- After the halt the originals often need `recover`, since the clones' witnesses have called their disks old. `TestOriginalsServeTheirLastWriteOnceTheirClonesAreStopped` goes through that.
