# Other clients' unread replies blanked Django's sessions

**Found by** a model tester of clients, on real processes.

**How it showed.** While 150 connections were slow to read 6 MB each, lone `GET`s of 30 kB got `NOTAPPLIED`, which Django takes for no session.

**Cause.** A lone read waited only after failures of its call. One whose reply found no memory was refused at once.

**Fix.** That is a failure like the others, so the read waits and is tried again.

**Cost.** Each try fetches the reply in vain. The pause between two grows from 20 ms to a second.

**Test.** `TestALoneReadWaitsForMemoryForItsReply`; `test/faults/libraries/django_blanks_beside_slow_clients.py`.
