# How cells find each other

## The problem

A model-made test killed the five on-demand machines of a cluster of two cells, and replaced them through a node of cell 1. The
newcomers that were dealt to cell 0 formed a second, empty cell 0, and ordinary notices then destroyed half of the shards.

The atlas named five contacts for each cell, on-demand machines first. Planners told only cell 0 and their own seeds, which were the
same five machines. So one failure cut every path into cell 0, and a newcomer, being its own planner, at once replaced the row with
itself. The directory, a Raft shard on those same five, only mirrored the gossip. It served no request, and was a special case in 15 files.

## Options

| Option | Verdict |
|---|---|
| Give the directory authority over who is in a cell | Joining must go on while every on-demand machine is down, so gossip would be needed beside it anyway. And its own voters must be found somehow, which is the same problem. Not built |
| Spread the five contacts over pools | Covers the loss of a pool, but not "whichever machines die". With rows cut to eight such contacts, `TestOneSurvivorOfEachCellIsEnough` fails |
| Let a newcomer in only on the word of a member of its cell | No second cell can form. But a cell that is truly dead could never be given machines to recover on, and nobody can tell dead from cut off. Not built |
| Mark a dead cell in its row | One planner that was cut off would, on its return, make all 16 rows change twice on every node. Not built: the verdict stays within the cell that reached it |
| **List the whole cell in its row, and send rows seldom** | Any one survivor leads to its cell |

## The choice

The directory is deleted. One exchange of stamps runs between each node and its planner, and between every pair of planners.
A planner that has heard from no shard keeps the machines that it never met in its row, and keeps asking them. So newcomers can enter a cell that
seems dead, and cannot hide it: they found no shard, are not ready, and merge with the rest on first contact. Only `recover` makes shards again,
and it fences those machines first.

A whole row is some 4 KB, so its routine changes wait a quarter of a second for each contact. Bytes of atlas messages, as encoded, in the
deterministic simulation: 2,060 nodes in 16 cells, 12 pools, one seed of the random generator, and a wave of one notice a second for 64 s.

| Bytes a second | Five contacts (`278a605`) | Whole rows |
|---|---|---|
| At rest: sent by the average node, and by the busiest | 72 and 32,800 | 87 and 1,400 |
| In the wave | 1,790 and 273,000 | 1,990 and 251,000 |
| In the wave: received by one gateway | 49,000 | 42,000 at first. None since a gateway that hears every cell stopped asking for it |

The price is a node's identity on disk, which grew from 30 to 94 KB at that size.

## What the test of one survivor found

With all but one machine of each cell gone, rows took 17 to over 35 s to mend. The first guess was that the search through dead contacts was slow.
A trace showed that the survivors still took dead machines for their planners: a node watches two neighbours, and those were the newcomers.
A node whose planner leaves two exchanges unanswered now probes its whole cell. The same six runs then took 9 to 11 s.

## Swapped addresses

Two nodes that restarted at each other's address left shards degraded for good, in most tries. The cause was in the transport, which the
simulation replaces. A peer dialled A at its old address and reached B. B took that connection as its way back, and spoke on it. The peer
then counted the connection as "heard from", and never dialled A again, though it soon knew the new address. Now a route is proven only by a frame from
the node that it is for.

Dealing *every* address afresh showed a second fault: all frames reach the wrong node, which dropped them, so only seeds could help. A node now
answers such a frame with its own record.

## Formats

Rows also carry the newest format that a cell reads, and the one that it requires. Two steps are needed because an old machine may be joining at the moment
when the last one is upgraded. The format rises by itself. A step for the operator would keep a rollback open for longer, and is one more thing to forget;
if a release needs it, it can hold back its `Newest` until told. Unknown fields of a machine's record travel in one opaque field. A custom decoder
that kept them all was passed over: the record is embedded in other messages, which would inherit it.
