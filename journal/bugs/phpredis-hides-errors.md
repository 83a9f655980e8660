# phpredis turns errors into ordinary answers (open)

**Found by** a model-made test of the clients, at `3913ea9`, with Debian's phpredis 5.3.7.

**How it showed.** A shard was away for 6 s, and nothing threw. A scan ended early, `hGetAll` gave `false`, and a pipelined `MULTI` that was applied gave an empty array.

**Cause.** The library's. The gateway sends `NOTAPPLIED` or `UNKNOWN`, and the library drops an error where it expects an array.

**Fix.** None. The manual says how to check the results.

**What else was tried.** Nothing was built. The only other reply is a closed connection. This version sends no name of its library, so the gateway would have to close it for every client.
That fails all other callers on a shared connection, and makes several libraries [send their writes again](resent-write-applies-twice.md).

**Cost.** None.

**Test.** `test/faults/phpredis_hides_errors.py`, which is expected to fail. It needs `php` and `php-redis`.
