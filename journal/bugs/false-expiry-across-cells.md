# A move across cells told of a live key's expiry

**Found by** a model tester, on real processes, on the way to 0.9. Release 0.8 does the same.

**How it showed.** Two founded cells' running times were an hour apart. `LMOVE`, `SMOVE`, `COPY` and `RENAME` across them published `expired` for a key with half an hour left.
The other way round, a key that had expired got no event. `COPY` of a stream also published `xgroup-createconsumer`.

**Cause.** A command on an image goes by the time of the key that it has read last. The events of a key that it wrote after that went by this time too, and so did its alarm.
A stream is built anew to move its times, and each of its consumers was then told of as new.

**Fix.** Events ask for the time of their own key's shard (`timeAt`). Building a stream tells of no consumer.

**Cost.** None.

**Test.** `TestEventsAcrossCellsGoByEachKeysOwnTime`, which failed before in all three ways, and `false_expiry_across_cells.py`.
