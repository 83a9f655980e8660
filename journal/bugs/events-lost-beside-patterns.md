# Keyspace events were lost in silence beside many patterns

**Found by** a model tester of queues and events, on real processes.

**How it showed.** One client had 1,000 patterns. Another got no event for 20,580 of 30,000 `SET`s, and stayed connected.

**Cause.** Each event is matched against every pattern, so a parcel passed the limit on a request's work, and was undone with an error reply. The exchange's leader looked only at the status, and sent a receipt.
It is the mistake of [a commit that dropped its half](commit-drops-its-half.md).

**Fix.** A parcel that fails gets no receipt. No limit applies to one. Instead the exchange takes it in bounded steps (`command/parcels.go`), each of which stores its place within the entry.
Its leader starts the next step once one is saved, and sends the receipt after the last.

A leader of 0.8 would begin such an entry again, and publish its start twice. So below format 7 a step ends only between entries.

**Cost.** Those events are now worked off and not dropped, so later ones wait for them. Below format 7 one large entry beside many patterns holds the node's large lane for as long as it takes. Neither was measured.

**Test.** `TestAParcelThatFailsGetsNoReceipt`, `TestEachEventIsPublishedOnceBesideManyPatterns`; `test/faults/pubsub/events_lost_beside_patterns.py`.
