# Short of memory, a gateway started writes whose close was hidden

**Found by** a model-made reading of the fix for [hidden closes](hidden-close.md).

**How it showed.** Open transactions held a tenth of a gateway's memory. A client wrote a pipeline on a new connection, closed it, and wrote the same keys on another. An old write came last in 20 of 20 tries.

**Cause.** A batch with no reply due had nothing to probe its client with, so the gateway read ahead until it met the close or calm. With no room for that, it started the batch anyway.

**Fix.** No write starts that way now. There are three parts, of which the first two need no memory.

1. A blind connection keeps the last three bytes of its output back, and each probe sends at least one. So only a pipeline's first batch has to read ahead.
2. A write that is fenced can harm only a command that came before its fence, and after its close may have been hidden. The gateway notes which connection last used each tag, and when (`uses.go`).
   With no room, the first command starts alone if it reads, or nobody else has used its tags in that time. Its reply is the probe for the rest.
3. Otherwise the connection waits for a place in a reserve (`reserve.go`), reads ahead into that, and keeps it until it has parsed that input. It has no fence while it waits, or the one that has the place could wait for it.
   Its first write gets `NOTAPPLIED` if nobody takes input from the reserve for a write's hold, or after 30 s.

`FLUSHALL` and `FLUSHDB` have one probe for all their shards, and wait in the same way.

**What else was tried.** `8fdd4a2` had only the second part, and waited for room with its fence up. That left 2 of 360 tries on starved processors. In both, the socket had 10,944 unread bytes and nothing more came, which passed for calm.
But the sender was still held back, and went on once those were read. So calm now begins only with an empty socket. That left 0 of 480.

A model-made test of it then sent deep pipelines on the same keys from 8 or 16 clients, with no fault. Their reading ahead took all the room, each waited for the others, and about 200 writes a second were served,
with refusals, at the default memory too. So it was undone, and `3913ea9` has the bug.

The reserve without the bytes kept back refused 238 of 192,000 such writes. A connection that has waited for another's fence has sent all its replies, so it needed 5 MiB more for each batch.
Refusing the whole first batch failed 12,288 of 128,000 writes of a bulk load.

**Cost.** A gateway has 512 KiB more for the uses of tags, and up to a thirty-second of `--memory-mb`, or 10 MiB, for the reserve. Behind a backlog, a connection's latest reply is complete only with its next one, or once its input is calm.
While memory is short, pipelines that begin on keys that others are using start a few at a time. These are single runs of `bulk_loads_on_shared_keys.py` and variants, with five nodes on four shared cores. No write was refused.

| `--memory-mb` | Clients | Each one's pipeline | Before | After |
|--:|--:|---|--:|--:|
| 64 | 8 | 5,000 `SET`s of 1 KB | 2 s | 2 s |
| 64 | 16 | 12,000 | 17 s | 14 s |
| 64 | 16 | 12,000, on keys of its own | 9 s | 7 s |
| 64 | 200 | 300 | 2 s | 5 s |
| 1,024 | 40 | 6,000 | 7 s | 3 s |
| 64 | 8 | 160,000 `SET`s of 10 bytes | 26 s | 14 s |
| 64 | 12 | 8,000 `GETSET`s of 1 KB | 6 s | 14 s |

**Test.** `test/faults/late_writes/closed_without_memory.py`, `bulk_loads_on_shared_keys.py`, the tests named `TestWithoutMemory…`, `TestABlindConnectionKeepsTheEndOfAReplyForItsNextProbe` and `TestASocketThatIsNotEmptyIsNotCalm`.
