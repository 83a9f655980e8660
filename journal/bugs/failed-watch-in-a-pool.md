# A failed `WATCH` aborts the next caller's transaction (open)

**Found by** a model-made reading of [the fix for its retry](failed-watch-outlives-retry.md).

**How it showed.** With redis-py 7.4.0, a `WATCH` got `NOTAPPLIED` while the nodes were paused. The next `pipeline().incr("b").execute()` on that pool raised `ExecAbortError`. Nothing was applied.

**Cause.** A failed `WATCH` dooms the connection's next `EXEC`. redis-py sends no `UNWATCH` after a `WATCH` that failed, so the doom goes back to the pool.

**Fix.** redis-py names itself, and raises the error, so its caller has left the transaction. Its first `WATCH` dooms nothing, unless more input was behind it.

**What is left.** No rule can serve a driver that is not known. A client that ignores the error and goes on to `MULTI` sends the same bytes, after any pause, as the pool's next caller. The first must be refused, or it commits unguarded. So the second is too.

**What else was tried.** A failed `WATCH` that answers `OK`, and leaves its error to `EXEC`, was built. Every library then knows that it is watching, and ends that itself, and the next transaction commits.
It was not kept, since it harms every transaction that meets an outage. In one of 15 s the `GET` behind the `WATCH` waited for all of it, as lone reads do, and `EXEC` failed all the same. Today the `WATCH` fails within its hold.
It also breaks the manual's word that a failed `WATCH` gets `NOTAPPLIED`, on which retries are built, and still fails the next caller if the first leaves without `UNWATCH`. Closing the connection would clear a pool, but ioredis reconnects and runs the transaction without its `WATCH`.

**Cost.** One transaction fails cleanly for each such connection.

**Test.** `TestAFailedWatchOfRedisPyDoomsNoLaterCaller`, and for what is left, `TestOpenBugAFailedWatchAbortsTheNextCallersTransaction`.

**Later.** A library's name [no longer changes anything](../patience-is-a-setting.md), so redis-py's pools fare as the others do, and its test is gone.

**Later still.** The cause was that a `WATCH` failed at all. One that is alone on its connection now waits through an outage, as the read behind it would, and as on Valkey. If its client times out, that connection is closed and is in no pool.
`TestALoneWatchOutlastsAnOutageAndDoomsNoLaterCaller` shows it. The doom is left for a connection named `impatient`, a gateway with `--hold`, and a `WATCH` with another command behind it.
`TestOpenBugAFailedWatchAbortsTheNextCallersTransaction` and `TestRepeatingAFailedWatchMendsItsTransaction` now use that name, so that their `WATCH` still fails.
