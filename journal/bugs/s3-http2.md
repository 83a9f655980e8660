# No backup or restore worked with an HTTPS server that prefers HTTP/2

**Found by** a model-made test of the clients and connectors (`test/faults/backups/s3_http2.py`).

**How it showed.** `backup` and `restore` retried for all of `--patience`, and failed with `malformed HTTP response`. Release `16adb7a` worked.

**Cause.** To notice a stalled request, the client keeps to HTTP/1.1. It turned HTTP/2 off on a cloned transport, whose TLS settings already offered it.
So the handshake agreed on HTTP/2, and the client spoke HTTP/1.1. Every test had used plain HTTP.

**Fix.** The handshake offers only HTTP/1.1 (`watchForStalls`).

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestAServerThatPrefersHTTP2` in `internal/ops/backup`.
