# Commands across tags took a gateway to three times its memory

**Found by** a model-made test of clients and connectors.

**How it showed.** 200 connections repeated `SINTERCARD` on two sets of 3 MB in different shards. A gateway with `--memory-mb 256` took about 800 MiB, and served about 10 commands in 10 s
(`test/faults/memory/gateway_holds_images.py`). It was never released.

**Cause.** Each computed request gathers an image of up to 12 MiB and copies it for each round. No reservation counted that. All grew together, and ran out of time together.

**Fix.** Images of over 16 KiB share an eighth of the gateway's memory (`roomFor` in `txn/places.go`). Room is taken before a fetch whose size is known, and otherwise as its reply comes. A request that finds none lets go of its locks and its image,
and waits for as much as it needed. One that has room grows ahead of the line, and if it cannot, waits for four times its size. It is refused with `NOTAPPLIED` after half its hold, or 150 ms in an overload.

The small commands of `test/faults/memory/image_line_never_drains.py` ran at 3,293 a second before a burst of large ones, and at 3,306 after it.

**What else was tried.** At first a request waited for room for the largest image, 12 MiB, so as to start over only once. A model-made test of that fix found that the line then fed itself (`test/faults/memory/image_line_never_drains.py`).
Any request that met a waiter joined the line, and they went two at a time at `--memory-mb 256`. After one second of large commands, 200 connections with images of 20 KB fell from 3,852 calls a second to 356, and stayed there.

**Cost.** While any request waits for room, each new one with an image of over 16 KiB starts over once, and one that keeps outgrowing its room up to five times more.
That wastes fetches in an overload of large commands: `gateway_holds_images.py` had 33 to 48 served (three runs), against 92 and 110 when all waited for the largest image. The gateway took 230 to 233 MiB.

**Test.** `TestImagesTogetherStayWithinTheirMemory` in `internal/redis/txn` fails without the gate. `TestTheLineForMemoryEmptiesOnceItsCauseHasGone` and `TestAnImageWithRoomGrowsAheadOfThoseThatWait` fail with its first form.
