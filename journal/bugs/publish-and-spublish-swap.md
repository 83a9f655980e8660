# Messages of one tag swap between `PUBLISH` and `SPUBLISH` (open)

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** A subscriber of a plain and a shard channel with one tag got 6 to 16 of 5,000 messages out of order, though each publish was awaited.

**Cause.** A plain channel's exchange is one of 64, and a shard channel's is at its tag. [socket.io](socket-io-loses-order.md) meets the same lack of order between exchanges.

**Fix.** Not tried.

**Test.** `publish_and_spublish_swap.py`.
