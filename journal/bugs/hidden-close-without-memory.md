# Short of memory, a gateway started writes whose close was hidden

**Found by** a model-made reading of the fix for [hidden closes](hidden-close.md).

**How it showed.** Open transactions held a tenth of a gateway's memory. A client wrote a pipeline on a new connection, closed it, and wrote the same keys on another. An old write came last in 20 of 20 tries.

**Cause.** A first batch has no reply to probe its client with, so the gateway reads ahead until it meets the close or calm. With no room for that, it started the batch anyway.

**Fix.** A write that is fenced can harm only a command that came before its fence, and after its close may have been hidden. The gateway now notes which connection last used each tag, and when (`gateway/uses.go`).
With no room, only the first command starts, and only if it reads or nobody else has used its tags in that time. Its reply is the probe for the rest. Otherwise it waits for room, 0.2 s at least, and then gets `NOTAPPLIED`, which is a probe too.

That left 2 of 360 tries on starved processors. In both, the socket had 10,944 unread bytes and nothing more came, which passed for calm. But the sender was still held back, and went on once those were read.
So calm now begins only with an empty socket, whatever the memory. That left 0 of 480.

**What else was tried.** Refusing the whole first batch failed 12,288 of 128,000 writes of a bulk load. Letting one connection at a time read past the bound was not built: each must run its 5 MiB before the next may, while all hold fences.

**Cost.** 512 KiB, and an atomic update for each tag of a command. Tags share 65,536 places, so a write can be refused for another tag's use, and those behind it on its tag with it. A flush with a backlog behind it is refused in a shortage.
In one run each, 16 clients that loaded 8 MB apiece through a gateway of 256 MiB, and 32 at the default size, had no refusal.

**Test.** `TestWithoutMemoryNoWriteStartsBehindAnotherConnectionsCommand`, `TestWithoutMemoryAPipelineOnKeysOfItsOwnIsServed`, `TestASocketThatIsNotEmptyIsNotCalm`; `test/faults/closed_without_memory.py`.
