# A malformed RESTORE, or tiny scores, froze nodes

**Found by** a model-made test of crashes, hangs and guards (`test/faults/memory/restore_unmetered.py`, `test/faults/commands/tiny_scores.py`).

**How it showed.** A transaction of 62 malformed payloads of 8 kB held up two nodes for seconds, and a script that looped over one would have held the long worker for 40 minutes.
A `ZADD` of 32,000 scores of `1e-320` froze one leader after another.

**Cause.** Work that was not counted. The unpacker went on through every item after its first error, and expanding a payload cost nothing. A subnormal number takes about 20 µs to parse, and each was parsed twice, first on the event loop.

**Fix.** The unpacker stops at its first error. A compressed string is charged before it is expanded. Every score, weight and bound goes through one function that looks at the limits, and charges for a long or extreme numeral. `ZADD` parses each once.
The command then still took 0.8 s of a worker, and on a busy machine outlasted the hold. So a short numeral that may be subnormal is read as an exact fraction, in 4 to 9 µs where `strconv` takes 24 to 29.

**What else was tried.** Nothing. A job is still not abandoned at its deadline: its limit on work ends it.

**Cost.** A request can have somewhat under 50,000 such numerals.

**Test.** `TestATinyScoreIsNotLeftToStrconv`, `TestAMalformedPayloadIsPaidFor` and `TestSlowNumbersLeaveTheEventLoop` in `internal/redis/command`.
