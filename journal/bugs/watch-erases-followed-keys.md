# `WATCH` erased keys of a cluster that follows a Redis

**Found by** a model tester, on real processes (`test/faults/imports/watch_erases_followed_keys.py`).

**How it showed.** A key's lifetime was renewed at the source, and its old one ended in the cluster before the renewal arrived. A client sent `WATCH` for it in that moment. The key was gone for good, and the cut-over exited 0.

**Cause.** A shut shard refused commands by their flag `Write`. `_watch` lacks it, since it usually only reads. It saw the due key as absent, and saved its marker over it. `_exec` lacks it too, and so stored the token of a refused `MULTI`.

**Fix.** A shut shard undoes and refuses any client's command that has changed a row, whatever its flags (`runShutOut`). It looks at the request's list of changed rows, which no writer can go round.
A check in `putHead` was the other option. It would miss rows of members and events, and the sweep would need an exception.

**Cost.** While a cluster follows, `WATCH` of an absent key gets `READONLY`.

**Test.** `TestNoClientChangesARowOfAShutShard`, with a planted bug, and that script.
