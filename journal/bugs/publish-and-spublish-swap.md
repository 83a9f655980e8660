# Messages of one tag swap between `PUBLISH` and `SPUBLISH` (open)

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** A subscriber of a plain and a shard channel with one tag got 6 to 16 of 5,000 messages out of order, though each publish was awaited.

**Cause.** A plain channel's exchange is one of 64, and a shard channel's is at its tag. [socket.io](socket-io-loses-order.md) meets the same lack of order between exchanges.

**Fix.** One connection's messages now keep their order, by socket.io's fix. That mends the tester's case.

**Still open.** Messages of two connections, or of a script or `MULTI`, have no common numbers.

**What was tried.** Two fixes were built, and neither was kept. Each had one run on real processes, on a busy machine:

| Messages that came just after a later one | Of 5,000, from two gateways in turn | Of 400, in pairs in a `MULTI` |
|---|--:|--:|
| Today | 37 | 89 |
| Merged by their dates | 4 | 106 |
| At one exchange | 0 | 0 |

- *Merged by their dates.* A subscriber's gateway held a message until it had read the tag's other exchange anew, and let the earlier date go first. The open test passed.
  But dates are whole milliseconds of two leaders' clocks, and a transaction's messages have no order in them. It hides the bug, at the price of a read for each message.
- *At one exchange.* `SPUBLISH` wrote to its tag's plain exchange, where a shard channel is listed anyway. That is exact, and takes two lines. But the `SPUBLISH` of a gateway of 0.8 then got `NOTAPPLIED`, since that sends it to the tag's shard.
  To serve it there would swap the messages of a single channel for as long as both releases publish, which is far more common than this bug.
  It also makes every script with an `SPUBLISH` a transaction across tags, which is what shard channels are used to avoid, and confines them all to 64 shards.

**Left to try.** A `PUBLISH` that finds a subscriber of both kinds could read the other exchange's last number in one transaction, and carry that. Today only a script can come to a shard that its gateway did not expect.

**Test.** `publish_and_spublish_swap.py` holds. `TestOpenBugATagsPlainAndShardChannelSwapMessagesOfTwoConnections` and `one_tag_swaps_between_publishers.py` are expected to fail.
