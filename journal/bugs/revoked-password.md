# A removed password went on working, and guesses were not slowed

**Found by** a model-made test of the documented limits.

**How it showed.** A connection still wrote 10 s after its password had been removed and the file reloaded. One connection had 5,000 wrong passwords judged in 0.03 s.

**Cause.** A connection remembered only that it had logged in.

**Fix.** It keeps the digest of its password, which is looked up again at its first command after a reload. If that is gone, it gets `NOAUTH` and is closed. A wrong password holds its connection up for 0.1 s.

**What else was tried.** Nothing. A limit on all guesses together would let strangers lock clients out.

**Cost.** An application that still uses a deleted password is cut off at the reload, and not at its next connection. Guesses on many connections, and on the HTTP port, are not slowed.

**Test.** `TestAConnectionEndsWithItsPassword`, `TestWrongPasswordsAreSlowed`; `test/faults/access/revoked_password.py`.
