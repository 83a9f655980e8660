# The last writes die if the only survivor crashes just behind them

**Found by** `test/faults/waves/last_voter_restarts_in_a_wave.py`, in one run of five at `79b57b94`.

**How it showed.** Four of five machines had notice, and the fifth crashed six seconds before their deadline. A transfer that was confirmed at about that moment was missing after `recover --accept-data-loss`.

**Cause.** By reading: writers may be [a little ahead of the best survivor](writers-outrun-the-survivor.md), and writes stop only once it is silent. What three doomed voters save in between is on no machine that stays.
That is four pools and a crash, and so beyond the first promise. But waiting for the survivor would have kept it.

**Fix.** While three voters are doomed, a write is answered only once a survivor has synced it, and survivors get each entry at once (`replica/survivors.go`).
The doomed decline polls meanwhile, so reads go to the leader and wait at the same gate. The gate stays shut while every survivor is silent, unless 30 s are left and a lasting machine answers that could take a new copy.

**What else was tried.** The plan was to delete the shrinking lead. It stays, for two jobs that the gate cannot do. A survivor that is still fetching cannot be waited for: a shard whose five voters are doomed would stop
for the whole copy, against the promise to be steady. And beside a slow survivor, the lead refuses writes cleanly that the gate alone would leave `UNKNOWN`.

**Cost.** Such a shard's writes take the survivor's delay, and its reads one more round trip. If the only survivor dies with writes unanswered, reads wait too, until it returns or a new copy is begun.

**What is left.** If the only survivor is a new copy that has not caught up, and that crashes, the writes within the lead die.

**Test.** That check, `TestNoWriteIsSavedJustAheadOfASurvivorThatCrashes`, and the story `answers_wait_for_a_survivor`.
