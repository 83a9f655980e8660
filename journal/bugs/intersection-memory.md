# One SINTER took a majority of nodes past their memory

**Found by** a model-made test of crashes, hangs and guards (`test/faults/memory/intersection_memory.py`, and the script in `test/faults/memory/one_read_memory.py`).

**How it showed.** A `SINTER` of 20,000 sets with a member of 16 KiB took nodes of `--memory-mb 256` past 427 MiB, one after another. So did 24 clients with 60 such sets each.
A script's `LRANGE` of two million numbers took a node to 360 MiB.

**Cause.** Memory was charged late, or not at all.

- A request keeps every key that it looks up, and the loop over the operands looked at the limit only when it ended.
- Those keys were in one slice, which took over twice its size whenever it grew.
- Memory never moved a request to the large lane, so each of 16 light workers could take 64 MiB.
- A scan was charged 160 bytes, though it keeps the key at which it stopped.
- A command's reply was parsed whole, at 64 bytes an item, before its script was charged.

**Fix.** Every lookup of a member passes the limits first (`getRow`), so no command has to remember to. `rows.Tx` keeps keys in blocks, and charges a scan its real bounds.
A request with over 2 MiB goes to the one large worker. A script's value is built straight from the reply's bytes.

**What else was tried.** Nothing.

**Cost.** Requests that hold from 2 to 64 MiB run one at a time on a node. The `SINTER` above gets the error for the limit on memory, as it was meant to.

**Test.** `TestWhatARequestReadsCountsAsItsMemory` in `internal/redis/command`. Without the fix one `SINTER` allocates 1,802 MiB.
