# An announced wave cost hundreds of shards their majority

**Found by** a model-made study of mass losses.

**How it showed.** Five of six pools went with 30 s of notice. Of 1,200 shards on one busy core, about 500 stayed unavailable.

**Cause.** All shards parked at once in the last 3 s, and the few nodes that led them did not finish.

**Fix.** A node schedules its parkings backwards from the deadline, at a pace that it measures.

**What else was tried.** See [parking in time](../parking-in-time.md).

**Cost.** In such a wave some shards refuse writes earlier. A node with a long line commits 16 more entries a second.

**Test.** `TestEveryShardParksInTime` and `test/faults/waves/many_shards_park.py`.
