# socket.io loses and swaps events (open)

**Found by** a model tester, on real processes of `92107043`.

**How it showed.** With the plain adapter, 3 or 4 of 200 events that were sent just after `socketsJoin` did not reach a browser on another server. Valkey lost none.

**Cause.** The adapter relies on the order of messages on several channels, which lie at different exchanges.

**Fix.** Not tried. An adapter `key` with a hash tag should avoid it, which was not tried either.

**Test.** `socket_io_loses_order.py`.
