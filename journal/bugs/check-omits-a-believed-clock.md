# The simulation's check of expiry omitted the 50 ms that the manual allows

**Found by** the simulation, in seed 3200012920 at `85c4a91`.

**How it showed.** Four clocks of ten jumped 203 ms ahead, and a key expired about 127 ms early. The check allowed 102 ms, the error of a right clock.

**Cause.** The leader's clock had been behind, and the jump left it 48 ms ahead of a right one. A node believes its own clock that far, since its peers' readings are late by their frames. [The guarantees](../../docs/guarantees.md#where-the-promises-end) say so.

**Fix.** The check allows those 50 ms, in a run with a jump that is small enough to land there. The product is unchanged.

**Cost.** Such runs would miss a key that is up to 50 ms earlier than before.

**Test.** That seed passes at that commit with this change alone.
