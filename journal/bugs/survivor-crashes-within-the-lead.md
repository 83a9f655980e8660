# The last writes die if the only survivor crashes just behind them (open)

**Found by** `test/faults/last_voter_restarts_in_a_wave.py`, in one run of five at `79b57b94`.

**How it showed.** Four of five machines had notice, and the fifth crashed six seconds before their deadline. A transfer that was confirmed at about that moment was missing after `recover --accept-data-loss`.

**Cause.** By reading: writers may be [a little ahead of the best survivor](writers-outrun-the-survivor.md), and writes stop only once it is silent. What three doomed voters save in between is on no machine that stays.
That is four pools and a crash, and so beyond the first promise. But waiting for the survivor would have kept it.

**Fix.** None yet. While three voters are doomed, a write could count as saved only once a survivor has it too. That would replace the shrinking lead, and cost such writes the survivor's delay.

**What else was tried.** Nothing.

**Test.** That check, which fails now and then.
