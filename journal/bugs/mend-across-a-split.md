# A mend that spanned a split changed the child's rows

**Found by** a sweep of the simulation: seed 17995256111566 at `74ffbf98`.

**How it showed.** The simulated disk found that a mend had changed a replica's rows.

**Cause.** A replica that had missed a split began to mend a hole in both halves. Its source had split, so the patch was true only of the lower. The replica then applied the split, and finished the mend with that patch.
By a reading of the real store, it mends only the parent then, and the child stays damaged until its own mend. That was not run.

**Fix.** A mend is given up if its replica splits. Each half then gets its own.

**Cost.** The next try comes a second later.

**Test.** `TestAMendDoesNotSpanASplit`, which failed before. The seed passes with the change.
