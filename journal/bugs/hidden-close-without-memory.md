# Short of memory, a gateway started writes whose close was hidden (open)

**Found by** a model-made reading of the fix for [hidden closes](hidden-close.md).

**How it showed.** Open transactions held a tenth of a gateway's memory. A client wrote a pipeline on a new connection, closed it, and wrote the same keys on another. An old write came last in 20 of 20 tries.

**Cause.** A first batch has no reply to probe its client with, so the gateway reads ahead until it meets the close or calm. With no room for that, it starts the batch anyway.

**Fix.** None.

**What was tried.** `8fdd4a2`, which was undone. A write that is fenced can harm only a command that came before its fence, and after its close may have been hidden. It noted which connection last used each tag, and when.
With no room, only the first command started, and only if it read or nobody else had used its tags in that time. Its reply was the probe for the rest. Otherwise it waited for room, 0.2 s at least, and then got `NOTAPPLIED`.

That left 2 of 360 tries on starved processors. In both, the socket had 10,944 unread bytes and nothing more came, which passed for calm. But the sender was still held back, and went on once those were read.
So calm now begins only with an empty socket, which is kept. That left 0 of 480.

A model-made test of it then sent deep pipelines on the same keys from 8 or 16 clients, with no fault. Their reading ahead took all the room, each waited for the others, and about 200 writes a second were served,
with refusals, at the default memory too (`test/faults/bulk_loads_on_shared_keys.py`). `54dfc73` served them all in 4 s. Keeping room for one probe at a time has not been tried.

Refusing the whole first batch failed 12,288 of 128,000 writes of a bulk load. Letting one connection at a time read past the bound was not built: each must run its 5 MiB before the next may, while all hold fences.

**Cost.** A closed connection's pipeline can overwrite later writes while its gateway is short of memory.

**Test.** `TestOpenBugWithoutMemoryAWriteStartsThoughItsCloseMayBeHidden` and `test/faults/closed_without_memory.py`, which are expected to fail. `TestASocketThatIsNotEmptyIsNotCalm` covers what was kept.
