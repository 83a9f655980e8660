# A secret in a pipe gave misleading advice, or a long wait

**Found by** a model-made reading of the manual, at `3913ea9`.

**How it showed.** With `--secret-file <(…)`, `status`, `backup` and `export` said to make a secret, and `wait` did not end in three minutes.

**Cause.** The file is read again for each connection, which is what makes a rotation work. The first reading empties a pipe.

**Fix.** The operator's client refuses a pipe at once, and says why.

**What else was tried.** Nothing was built. To refuse it in the transport would also stop nodes, gateways and restores that work today on their first reading.

**Cost.** None.

**Test.** `TestASecretInAPipeIsRefusedAtOnce`.
