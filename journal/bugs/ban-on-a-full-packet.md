# A client whose command filled its packets was refused for good

**Found by** a model-made test of clients.

**How it showed.** A `SET` of exactly 1,448 bytes, or a multiple, failed in an outage. Its client retried every 2 s on the same connection, and all 14 tries got `NOTAPPLIED an earlier command…`. One byte more, and the first retry was served.

**Cause.** A [ban](behind-failed-write.md) ends at a pause of the client's own. A pause after a full packet was taken for the network's, however long it was.

**Fix.** Between commands, such a pause is the client's once it has lasted 250 ms. The failure's reply waits for that, so even a retry that is sent at once is served.

**What else was tried.** Nothing was built. Counting shorter pauses would end the ban within a pipeline of such commands on a slow link.

**Cost.** The failure of such a write is answered up to 250 ms later. A pipeline loses its ban if the network holds it up for that long just where a packet and a command both end.

**Test.** `TestAClientWhoseCommandsFillTheirPacketsRests`; `test/faults/late_writes/ban_on_full_packet.py`.
