# socket.io loses and swaps events

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** With the plain adapter, 3 or 4 of 200 events that were sent just after `socketsJoin` did not reach a browser on another server. Valkey lost none.

**Cause.** The adapter relies on the order of messages on several channels, which lie at different exchanges.

**Fix.** From format 7 a gateway gives each plain `PUBLISH` or `SPUBLISH` a *turn*: its connection, its number, and the last number at each other exchange that the connection has used within 7 s (`command/turns.go`).
A subscriber's gateway holds the message until it has read those exchanges anew, or has heard the number before it (`pubsub/order.go`). A subscriber that listens at none of them does not wait.
A gateway of 0.8 is sent no turns and makes none, so its clients have the old order.

**What else was tried.** On paper, naming only the previous message. The chain breaks at any message that the gateway does not get. And waiting without a limit, by which one shard that is away would hold up every channel.
The first build lost a command's exchange inside `ONCE`, in which socket.io's messages travel, so none of them came. The real library showed that.
A model tester then paused a subscriber's gateway for longer than a turn went back. So an exchange that has not been heard for that long is now awaited in any case, and a gateway's own pause uses up none of its patience (`paused_gateway_swaps_messages.py`).

**Cost.** A message grows by about 12 bytes, 2 or 3 more for each exchange that it names, and 11 for a shard channel's. One after a gap costs a read of each named exchange at which its subscriber listens.
An exchange that is away holds up such messages once, for 3 s. Two runs each on a busy machine, with one publisher and a subscriber of a pattern:

| | Before | After |
|---|--:|--:|
| Messages a second on one channel | 10,300 and 9,900 | 6,100 and 8,200 |
| On 200 channels | 18,300 and 13,300 | 10,900 and 14,600 |
| Median time to the subscriber, with a gap before each | 5.9 and 5.0 ms | 6.1 and 6.9 ms |

**Test.** `TestSocketIOsMessagesComeInOrder` and the others of its file, `TestAConnectionsMessagesKeepTheirOrderThroughAFailover`, `socket_io_loses_order.py` and `message_order_with_old_gateway.py`.
