# A move in overlooked a string that a failed BITFIELD had padded

**Found by** a model tester, when the [short cut-over](../short-cut-over.md) was built (`cut_over_overlooks_a_padded_string`).

**How it showed.** The cut-over exited with 0, with 101 bytes at the source and 1 in the cluster.

**Cause.** The server pads the string before it finds the overflow, and then tells neither its replicas nor its tracking.

**Fix.** If a master has ever run `BITFIELD`, the cut-over reads its `MONITOR`, and counts those keys as changed. If a master runs its first during the cut-over, that fails, and the next one watches.
A string that differs only by more zeros at its end is copied anew. Before, one that was padded earlier made every cut-over fail.

The other way was to compare the length of every string once writes have stopped. That is an outage which grows with the data, for every user of the command.

**Cost.** `MONITOR` slows such a master until the cut-over ends, which was not timed. The command says so.

**What is left.** `PFDEBUG TODENSE` still goes unseen, but changes no count, and the comparison takes both encodings for the same. A failed `BITFIELD` that creates its key makes the cut-over fail, and name it.

**Test.** `TestAStringThatAFailedBitfieldPadsIsCopiedAnew`.
