# `bench` and `traffic` could not use a gateway with TLS

**Found by** a model-made test of the third release on real processes.

**How it showed.** Neither could connect (`test/faults/access/tools_over_tls.py`).

**Cause.** They dialled plain TCP only.

**Fix.** Both have `--tls`, `--tls-ca` and `--tls-server-name`.

**What else was tried.** Nothing else is on record.

**Cost.** None is known.

**Test.** `TestSecuredCluster`, in "bench and traffic use TLS".
