# Input that came as a process stopped ticking was not reported

**Found by** two tests of the gateway on a crowded machine, each of which waited a minute for the reply to one command.

**First guess.** A lost wake-up in [the new executor](../one-executor.md), or in the new way of accepting. A dump of three hangs ruled both out: the socket had 27 unread bytes, the connection wanted a read, and the poller had not told it.

**Cause.** At the end of a tick the poller asked the kernel for events, and then listened to its inner epoll again. I believe that this wakes nobody while the inner epoll is still on the outer one's list of ready items, which nothing ever empties.
Input in between then waited for the process's next event. A busy process has one at once. The code is 0.9's, and showed only once starved test processes began to tick.

**Fix.** The poller asks once more after it listens again.

**Test.** `TestInputThatComesAsTicksEndIsNotLost` hung without the fix. So did three of four copies of `TestARetryAfterReadingTheFailureIsServed` on two cores within 25 s, and none in 40 s with it.
