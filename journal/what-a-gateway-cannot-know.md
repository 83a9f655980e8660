# What a gateway cannot know

These bugs were looked at again for a fix, and none was found. Each argument shows two pasts in which the gateway gets the same bytes at the same times, and which need different answers.
A model wrote them, and a second model has read them. It accepted all but the one on a busy connection, which is a choice and stays open.

## A write behind a refused one

`SET new` is refused, and the `DEL old` behind it applies ([the bug](bugs/behind-failed-write.md)).

Promise 3 says that a shard takes writes again by itself. So take any run in which a client reads that refusal, later sends `DEL old` on the same connection, and is served.
In a second run the client never reads. It meant both as one pipeline, and was held up between them for just that long. The refusal fits in its socket's buffer, so its kernel acknowledges it alike. The gateway serves that `DEL` too.

So only a gateway that never again serves a write on that connection is free of it. It can keep refusing, or close. But go-redis and redis-py answer a close by sending the pipeline again, served writes included, and ioredis sends the unanswered `DEL` again.

To hold every refusal for 250 ms was weighed, since that would cover short pauses in small pipelines too. It moves the limit and does not remove it, and [each refusal then holds up a shared connection](bugs/down-shard-slows-a-shared-connection.md).

## A busy shared connection stays banned

This is the same choice, seen from the other side. Take any run in which many callers keep one connection busy, one write fails, and a later write of that key is served.
In a second run one caller has queued those very commands as a pipeline, and the link or the caller's processor paces them alike. Its library reads replies as it writes, so acknowledgements show nothing. The write behind the failure applies.

So each run in which the ban ends is a run of the first bug. A rule can only choose which inputs suffer which. Today's refuses where input has no gaps, since a refusal loses nothing.
The guarantees already let a write run that arrives after the failure, so a ban that ends after a bounded time would break no promise. That was not built.

## A given-up write overwrites a later one

[The hidden close](bugs/hidden-close.md) has the two pasts, for a proxy that holds the write back as well as the close. If it holds back only the close, a fix is possible: to run every write in the order of its arrival.
That was built, and spread one shard's outage to every key of a shared connection. [Dating writes by their arrival](orphans-yield.md) does not help, since it can only drop the older write, whose client may be waiting.

## Django's blank cart

Django starts an empty session if its read returns nil, raises an error, or loses its connection. The only other outcomes are the value, which needs a majority, and to wait. At default settings the gateway waits.
What is left is a gateway that has died, and so chooses nothing, or an operator who has asked for errors by `--hold`.

## ioredis and redis-py after a lost connection

ioredis opens a new connection, and sends `MULTI` to `EXEC` without its `WATCH`. redis-py's `transaction()` sends all of it again. A new client with such a transaction sends the same bytes, and must be served.
If the first gateway has crashed, nobody knows of the earlier connection at all.
