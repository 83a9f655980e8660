# Dropped keyspace events left their subscribers connected

**Found by** a model-made reading of the manual against the promise that a subscriber which would miss a message is closed.

**How it showed.** Past 4 MiB of unsent events a shard dropped them, and only its node's log said so.

**Cause.** Nothing told the exchange.

**Fix.** The shard logs a mark of four bytes in their place, which travels as an event does, and so keeps their order. One mark serves until it has been sent. The exchange then writes a row, whose stamp goes to every gateway with its next read or renewal. A gateway that sees a new stamp closes each subscriber that could have had an event, before it hands out a later message. It needs format 7 and a new gateway.

**What else was tried.** On paper, refusing writes while the outbox is full. One absent exchange would then stop the writes of a 64th of the shards.

**Cost.** One more row read in each of a gateway's reads and renewals. Subscribers of other keys' events are closed too.

**Test.** `TestDroppedEventsCloseTheirSubscribers`, with a planted bug.
