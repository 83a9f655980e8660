# Django starts an empty session when a read fails (open)

**Found by** a model-made reading of the project's records.

**How it showed.** Django's cache sessions take any exception from a read for a missing session. So a cart goes blank if its shard is away for over the 4 s of a read's hold.

**Cause.** The gateway answers `NOTAPPLIED`, never a nil, and the library drops the difference. It does the same with a timeout or a closed connection. Without a majority, the only other answers are a value that may be stale, and none.

**Fix.** None short of a feature, which is a session backend that raises. A longer `--hold` covers a longer outage. As a default it would only move the limit, and keep every application's threads waiting for that long.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestOpenBugAReadFailsInALongOutage` shows the gateway's side.
