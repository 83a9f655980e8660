# node-redis lost a `WATCH`, tore a `MULTI` or changed database at a move

**Found by** a model-made test of clients and connectors.

**How it showed.** With `--successor`, a restart let confirmed transactions overwrite each other, applied half of a `MULTI`, sent writes to database 0, or left the client unable to reconnect.

**Cause.** The gateway sent `MOVING` to every client that asked. node-redis asks by default, and then carries its queue to a new connection without the state of the old one.

**Fix.** `MOVING` goes only to libraries that have been run through moves: go-redis and redis-py, and at first [ioredis](successor-ioredis.md). It is a list of the safe ones because node-redis can be set to give no name. The request is still accepted, since a refusal stops a client that is set to require it.

**What else was tried.** Nothing. Holding the notice back during a transaction cannot work, as a `MULTI` may be on its way.

**Cost.** node-redis, and any client without one of those names, sees its connection close and reconnects, with an error for commands under way.

**Test.** `TestOnlyALibraryThatMovesSafelyIsSentToTheSuccessor`; `test/faults/libraries/successor_watch.py`, `successor_multi.py`, `successor_database.py`, `successor_then_restart.py` and `successor_unreachable.py`.

**Later.** The list of safe libraries is gone. A client says so itself, with the name [`movable`](../patience-is-a-setting.md) (`TestOnlyAMovableClientIsSentToTheSuccessor`).
