# socket.io loses and swaps events (open)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** With the plain adapter, 3 or 4 of 200 events that were sent just after `socketsJoin` did not reach a browser on another server. Valkey lost none.

**Cause.** The adapter relies on the order of messages on several channels, which lie at different exchanges.

**Fix.** None was built. Two messages of one train are saved at the same moment, and nothing stored says which was first. Each would have to name its publisher's earlier ones, and a subscriber's gateway would hold it back
until their exchanges had answered. So one stalled shard would hold up every channel. With the adapter's `key` set to `{socket.io}`, one run lost and swapped none.

**Test.** `socket_io_loses_order.py`.
