# Twins stayed if their cell had no other machine

**Found by** sweeps of the simulation: seeds 17995110422735 at `9b303327`, and 17995135940765 at `45dd15d0`.

**How it showed.** The first machine of an added cell was copied, and both ran as one node. Neither held a replica.

**Cause.** Twins learn of each other from the other machines of their cell.

**Fix.** A node that is alone in its cell, and has no replica, sends its record to the address that its disk was written at. They then decide as any twins do.

**Cost.** Such a node that has only changed its address sends a small message every 2 s, until another machine joins.

**Test.** `TestTwinsMeetThoughTheirCellHasNoOtherMachine`, which failed before. Both seeds pass with the change.

**Twins that both have new addresses** still stayed (seed 33578390190). The address on the disk then leads to neither. Each twin writes its own address in its cell's row of the atlas, so a lone node now looks there too.
`TestLoneTwinsMeetThoughBothHaveNewAddresses` failed before. The seed itself no longer draws that story.
