# Commands across tags took a gateway to three times its memory

**Found by** a model-made test of clients and connectors.

**How it showed.** 200 connections repeated `SINTERCARD` on two sets of 3 MB in different shards. A gateway with `--memory-mb 256` took about 800 MiB, and served about 10 commands in 10 s
(`test/faults/gateway_holds_images.py`). It was never released.

**Cause.** Each computed request gathers an image of up to 12 MiB and copies it for each round. No reservation counted that. All grew together, and ran out of time together.

**Fix.** Images of over 16 KiB share an eighth of the gateway's memory (`roomFor` in `txn/places.go`). Room is taken before a fetch whose size is known, and otherwise as its reply comes. A request that finds none lets go of its locks and its image,
and waits for room for the largest image, so that it starts over only once. It is refused with `NOTAPPLIED` after half its hold, or 150 ms in an overload.

The same load then took 228 MiB, and 74 commands were served.

**What else was tried.** Nothing.

**Cost.** While any request waits for room, those with images of over 16 KiB go few at a time: 2 at `--memory-mb 256`, and 10 at the default.

**Test.** `TestImagesTogetherStayWithinTheirMemory` in `internal/redis/txn` fails without the gate.
