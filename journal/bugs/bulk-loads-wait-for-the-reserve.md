# Bulk loads of small commands on shared keys wait (open in part)

**Found by** a model-made attempt to break [the fix for hidden closes without memory](hidden-close-without-memory.md), which caused it.

**How it showed.** At default settings, 40 clients each streamed 8 MB of `INCR`s on the same 200 counters. 14 or 15 of them waited 15 to 30 s for a first reply, which was `NOTAPPLIED`, as were their later writes of that key.
`3913ea9` answers all within a second. So does this code if each client has counters of its own.

**Cause.** By reading: a connection keeps its place in the reserve until it has run all that it read into it. With small commands that is hundreds of thousands, and the others' wait ends first.

**Fix.** A connection now waits for as long as others get through the reserve, and is refused only if that stands still. The wait itself remains: the last client had its first reply after 29 s.
The other fix was kept, since without it a confirmed write can be overwritten.

**What else was tried.** Without the reserve this check passes, but [a confirmed write is overwritten](../connection-state-machine.md#rules-that-could-not-be-deleted) in 20 of 20 tries. Handing a place on as its probe ends would let the input that is read ahead grow with the number of clients, past the gateway's memory.

**Cost.** The wait.

**Test.** `TestWithoutMemoryAWriteWaitsForAsLongAsTheReserveMoves`. `test/faults/memory/small_commands_wait_for_reserve.py` fails where that wait is over 36 s.
