# A process that crashed did not end while its log's pipe was full

**Found by** a model-made reading of [the log's queue](../log-queue.md).

**How it showed.** The reader of a node's log stalled, and the node got `SIGABRT`. Ten seconds later it was still there, so no service manager would have started it again.

**Cause.** Go writes a crash's stacks straight to descriptor 2, and waits for room.

**Fix.** If that is a pipe, a node or gateway opens it once more, without blocking, and makes that its descriptor 2. The log's queue keeps the old one. That page had ruled this out, since the setting is shared with the pipe's other writers. It is not, if the pipe is opened anew through `/proc`.

**What else was weighed.** `debug.SetCrashOutput` writes to descriptor 2 first. A file in its place would keep crashes out of a container's log. A timer that kills a silent process would kill a paused one too.

**Cost.** A reader that is over 64 KiB behind loses some of the stacks. A socket, such as systemd's, cannot be opened anew, and neither can a pipe of another user. Those wait as before.

**Tests.** `TestACrashDoesNotWaitForTheReaderOfTheLog`, and `crash_with_a_full_log`.
