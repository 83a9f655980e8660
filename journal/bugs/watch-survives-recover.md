# After `recover`, `EXEC` applied though its watched key had been written

**Found by** a model tester, on real processes, on the way to 0.9.

**How it showed.** A client held a `WATCH` through the loss and recovery of its shard. Another client's write was then confirmed, and the first one's `EXEC` overwrote it. It hit 1 of 75 watchers in each run.

**Cause.** A key's stamp is made of its write's index in the log, and a rebuilt log used the lost indexes again. Scripts' versions and collections' ids are stamps too.

**Fix.** A rebuilt log's index leaps, as its term, version and ids do. So it is the same for everything that holds a stamp, and nodes of 0.8 can follow such a log.

**Cost.** In a shard that has been recovered, each key that is written takes up to five bytes more.

**Test.** `TestARebuiltLogUsesNoIndexOfALostWrite` failed before. `watch_survives_recover.py`.
