# One format on the wire

## The problem

A model-made review counted 35 gates for formats 2 to 5, in 30 files. Each kept a second behaviour alive for a cluster that
had not finished an upgrade: two places for a deleted collection's head, restores with and without seals, two tables' formats, two
placements at founding. CI built five old releases to exercise them. Every new feature had to be right on both sides of each.

## What was chosen

Format 5 is a floor. Readers of old data stay, since data of any age must open. The store raises a directory's format when it opens it.
`Node.Format` is never below 5. The only gate left is the one for the next format.

## How to refuse an old peer

| Option | Why not, or why |
|---|---|
| Raise `Formats.Oldest`, and let `Check` refuse | It reads the stored atlas, so it would refuse every old disk |
| Refuse at the handshake | All releases since the second speak version 2 there, so it cannot tell them apart |
| Lift `Required` in the stored atlas to 5 | The first plan. But a node tells an outdated peer to stop, and the peer obeys. One node that was upgraded out of turn would have stopped the whole old fleet. Found by reading `turnAway`, not by a run |
| Ignore old peers' frames | The node would run on alone, with nothing but a line in its log, and its own frames would still reach them |
| **The new node stops** | Chosen. The stored atlas is left alone, so the requirement rises only by the usual two steps. One mistake costs one node, and the message names the old machine |

Only a frame from the process that the record describes counts. After a stop of the whole fleet every stored record is old, and every process new.

A machine with no formats in its record is not refused: only the first release has none, and it cannot connect. Refusing those broke a test whose peers were
bare records, which is how this came up.

## What stayed

- `table.Writer` can still write whole keys, in about ten lines. A node of `ce999f9` asks for them for a moment after its first start, and the reader's tests need such tables.
- A cell is checked against its own machines only. Two cells on either side of the floor are not noticed.

## Runs

`test/upgrade` has two clusters in parallel in place of six in series, and took 102 s. `upgrade_out_of_turn.py` plays the mistake and the stop of
a whole fleet on real processes of `16adb7a`.
