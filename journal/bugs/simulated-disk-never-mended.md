# The simulation ran a repair that production never runs

**Found by** a model-made review.

**How it showed.** It did not. The simulated disk was no `disk.Mender`, so seeds deleted and copied a damaged replica, which the store mends in place.

**Fix.** A bad block is now a span of rows, and the disk builds the shard again from the readable rows, the patches and later checkpoints (`detsim/mending.go`). It compares the result with the true rows.
A recovery has its copies read through first, as the command does. Of 1,500 seeds, 110 mended a replica, and none failed.

**What else was tried.** At first no patch from a source with a bad block of its own ever arrived, since the simulation read the whole shard to count its bytes. Seeds still passed, by other sources. A planted bug that escaped showed it.

**Test.** `TestAShardHealsWhileEachRowIsSoundSomewhere`, the seeds, and three planted bugs.
