# Commands that waited through an outage outlasted their rights

**Found by** a model tester, on real processes.

**How it showed.** A lone `GET` and a worker's `SET` waited for a shard. Their user was removed, or lost the keys. Both were served 35 s later.

**Cause.** Rights were checked only when a command came.

**Fix.** New rights are held against the unanswered commands too. A connection that waits is closed if one has lost its right, or its user is gone.

**Cost.** A script, a `ONCE` or a command such as `SCAN` counts as forbidden after any change of its user's rights.

**Test.** `TestCommandsThatWaitEndWithTheirRights`; `test/faults/access/waiting_commands_outlast_their_rights.py`.
