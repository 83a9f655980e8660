# Messages of one tag swap between `PUBLISH` and `SPUBLISH` (open)

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** A subscriber of a plain and a shard channel with one tag got 6 to 16 of 5,000 messages out of order, though each publish was awaited.

**Cause.** A plain channel's exchange is one of 64, and a shard channel's is at its tag. [socket.io](socket-io-loses-order.md) meets the same lack of order between exchanges.

**Fix.** One connection's messages now keep their order, by socket.io's fix. That mends the tester's case.

**Still open.** Messages of two connections, or of a script or `MULTI`, have no common numbers. On paper, a shard channel could live at its tag's plain exchange, but `SPUBLISH` would then cross tags, and gateways of 0.8 would listen in the wrong place.
The times in the two logs are from two leaders' clocks, so they cannot say which came first.

**Test.** `publish_and_spublish_swap.py` holds. `TestOpenBugATagsPlainAndShardChannelSwapMessagesOfTwoConnections` is expected to fail.
