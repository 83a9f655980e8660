# A gateway took a minute to stop

**Found by** model-made tests of connectors, and of stress.

**How it showed.** With `--hold 60s`, one `GET` of a lost shard kept a stopping gateway for 59 s, and got no answer. So did a `WATCH` of 40,000 keys, before that was made quick.

**Cause.** At its limit the gateway closed the sockets, but still waited for every call and handler.

**Fix.** After 13 s it gives up all calls, reads too, starts no more, and writes their errors. After 14 s it returns whatever is left.

**What else was tried.** Nothing.

**Cost.** Clients have 13 s to be served, where they had 15. A command across tags may lose its connection without a reply.

**Test.** `TestAGatewayStopsInTimeWhateverItsHold`; `test/faults/pipelines/slow_gateway_stop.py`, `gateway_outlasts_sigterm.py`.
