# Messages of one tag swap between `PUBLISH` and `SPUBLISH`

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

**Why no subscriber can mend it.** Let its gateway pause while both messages are published. It then finds one in each exchange, whichever came first, and only two machines' clocks tell them apart.
So an exact order needs one of the two writes to visit the other's shard. A `PUBLISH` then is a transaction across shards, and fails with either of them. The last way above limits that to tags with such a subscriber, and has not been built.

## Closed after 0.9

**Two connections** have no order between a plain and a shard channel, and Valkey Cluster has none either (`two_kinds_swap_on_valkey.py`). That is now a stated difference.

**A `MULTI`'s** messages get their turns as they are queued. **A script** gets one turn as a last argument, which the evaluator takes off, and numbers its messages from there. The connection then skips 2¹⁷ numbers.

| Option for scripts | Verdict |
|---|---|
| The evaluator invents a publisher for each script | Nothing changes on the wire, but the next script's first message can pass this one's last |
| The turn goes in the source's header, as rights do | Each call would have another source, and a transaction sends a repeated source only once |
| Later messages await every exchange that the subscriber listens at | The gateway never learns where a script published, so this is the only complete order. But a subscriber of a pattern would pay 63 reads for each batch from any connection that runs scripts |
| **Later messages await the two exchanges of their own tag** | That is the order which was promised. Only a subscriber that listens at both pays |

For the last, a shard channel's listing at its plain exchange had to stop counting as listening there.

**What went wrong.** A turn differs each time, so it had to be left out of a token's digest. I foresaw that, but not the gateway's check for resends, which took the digest of a queued transaction.
The connection's simulation showed a resent `MULTI` with a script applying twice.

**Cost.** About 30 bytes for each call of a script that may write, and a hash of each queued word. Neither was timed.

**Test.** `TestTheMessagesOfScriptsAndTransactionsKeepTheirOrder`, `TestATurnIsNoPartOfARequest`, `one_tag_swaps_between_publishers.py`, and for the difference, `TestOpenBugATagsPlainAndShardChannelSwapMessagesOfTwoConnections`.
