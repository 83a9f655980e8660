# Two losses that stay open

Both are listed as known issues. A model argued that neither can be fixed. A second model accepted that for the reverted machines, and refuted it for the bad block.

## Reverted machines confirm writes

All voters of a shard are replaced. Later the old machines are reverted in place, and start behind a cut. They elect, and confirm writes. The shard then has two histories, and the operator must give one up (`TestOpenBugRevertedMachinesConfirmAWriteThatIsThenLost`).

Take an image of every machine of a cell at one moment, and compare these pasts:

1. The power fails at that moment. Some time later all machines start, with their own addresses and settings.
2. The cell runs on, and its shards move to machines that join later. The old machines are switched off, and reverted to their images. At the same later time they start as in the first past, and reach no other machine.

The disks, seals, addresses, settings and clocks are the same. Memory is empty in both. Each machine hears every machine that it has ever known of, and no other. So any deterministic or random rule acts alike in both.
Promise 5 has the first past take writes with no operator. So the second takes them too.

Only something that the revert does not reach could tell the two apart:

| Outside fact | Why it is not used |
|---|---|
| A seed that knows better | It is used, if it answers. Nodes visit their seeds in turn. The second past has none that answers |
| Waiting for every seed | The seeds may all be among the reverted machines. And one dead seed would keep a cluster down after any power loss |
| The age of the disks | The first past can be an outage of the same length |
| A counter in an object store, or in hardware | Default settings have neither, and it would be written at every change of members |
| The operator's word after every power loss | It ends the promise |

Once both sides have confirmed writes, no merge is right either. Two clients may each have been told that they took the last item in stock. Nothing is deleted until the operator empties one side.

**Why the true shards halt too.** After the sides have met, a read from the true shard could miss a write that the fork has confirmed. So serving that key gives a wrong answer. That proves the halt only for the keys which the fork has written, and not for the whole shard.
A fork that has taken no write could be dropped safely. But release 0.9 dropped forks, and [deleted true shards](bugs/verdict-on-the-true-shard.md): an image from a release that lists no restart makes the true side look like the fork.
That case was not attempted, and `TestOpenBugSoundShardsHaltBesideTheirFormerSelves` still shows the halt.

## One bad block in four replicas

A voter is off for a while. The other four confirm writes, and store them in their tables. All four then get a bad block in the same rows (`TestOpenBugAHoleInFourReplicasLosesWhatTheFifthMissed`).

The shard must confirm writes while one voter is off, by promise 4. That cell has only five machines, so every byte that tells of such a write is on the other four disks. The fault destroys it on each.
Compare two pasts that differ only in the value which was written. After the fault every readable byte can be the same in both, but for checksums. So no repair can return the value.

**That is no proof that the loss cannot be prevented.** The fault is beyond promise 1, which covers one pool and one more machine. But more redundancy would outlast it:

| Attempt | Result |
|---|---|
| Keep the log for a silent member while that is cheaper than a snapshot | The test still loses the rows |
| Keep it until the disk is cramped ([the patch](two-losses-that-stay-open.patch)) | The test's rows are mended. It was not kept. One silent machine then fills the spools of all its shards' disks, and a restart empties those, which brings the loss back. It also fails the story `install_behind_the_log` |
| One parity block for each table | Not built. It has a small fixed cost, and outlasts restarts, so it is the one to try next. It needs a new form of table |

Reads of those rows fail, and never return the fifth voter's older values. A cell with a spare machine replaces the absent voter, which makes a fifth copy.
