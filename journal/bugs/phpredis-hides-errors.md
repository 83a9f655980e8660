# phpredis turns errors into ordinary answers (open)

**Found by** a model-made test of the clients, at `3913ea9`, with Debian's phpredis 5.3.7.

**How it showed.** A shard was away for 6 s, and nothing threw. A scan ended early, `hGetAll` gave `false`, and a pipelined `MULTI` that was applied gave an empty array.

**Cause.** The library's. The gateway sends `NOTAPPLIED` or `UNKNOWN`, and the library drops an error where it expects an array.

**Fix.** [A lone read waits](../lone-reads-wait.md), which mends the scans and `hGetAll`. A write cannot wait for ever, so the empty `EXEC` is left, and the manual says how to check it.

**What else was tried.** A mock server gave the library four replies to a pipelined `EXEC`. An error and a nil both became an empty array, with no last error. An array with an error for each command made it throw, and so did a closed connection.
But this version sends nothing but the commands, so every client that names no library would get the same. To those, an array says that the transaction ran, and 0.8's manual promises an error.
A close fails all other callers on a shared connection, and makes several libraries [send their writes again](resent-write-applies-twice.md).

A second attempt looked for an error that others read as one, and that this library cannot pass over. It tried one of 300 bytes, a blob error, the codes `OOM` and `EXECABORT`, and an error followed by a close. Each became an empty array.
The connection's only input was `MULTI`, `INCR` and `EXEC` in plain RESP, as any client sends them. So what is left is to break the promised reply for all unnamed clients, or to let their transactions wait past the hold.

A third attempt read the library's parser, and so could list every way to make it throw. For a pipelined `EXEC` it reads one line, skips the first byte, and takes the rest for a count. It never looks at the type.
So it throws only if an earlier reply is an error, if the line begins with a positive number, or if the line never comes. A mock server tried each with version 5.3.7:

| Reply | phpredis 5.3.7 | Why it was not taken |
|---|---|---|
| `UNKNOWN` for `EXEC`, and also in place of the last `QUEUED`, which has not been sent yet | It throws, and later commands are answered rightly | It would pass our check, and do harm. The source of later versions returns at the first such error, and leaves the reply to `EXEC` unread. Every later command on that connection would get the reply before its own. That was read, and not run, since Debian has only 5.3.7 |
| An array with `UNKNOWN` for each command | It throws | ioredis then resolves `exec()`, where today it rejects. A caller that does not search the array takes that for success |
| An error whose code begins with a digit | It waits for more replies, and throws at its read timeout | Programs look for the code `UNKNOWN`. With no timeout it hangs |
| None, until the outcome is known | It throws at its read timeout | It ends the promise of an answer within the hold, and libraries that time out resend. A connection that wants this can already be `patient` |

So each reply moves the wrong answer to another library or version. The fix belongs in the library: it should check the type of that line.

A fourth look followed [the change that made pops patient](../a-stall-costs-no-job.md), on paper only. Every `EXEC` could get a token, and wait once it is in doubt. But its `NOTAPPLIED` would still be hidden, and every other library's transaction would outlast its timeout and be sent again.
So the manual now names the setting that cures it, the name `patient`.

The library hides the error of an `EXEC` on Valkey too (`libraries_as_on_valkey.py`). But there such a transaction has never applied, so this stays open.

**Cost.** None.

**Test.** `test/faults/libraries/phpredis_hides_errors.py`, which is expected to fail. `phpredis_reads_wait.py` has its reads, which pass. Both need `php` and `php-redis`.

## A fifth attempt, built and run

Every `EXEC` that writes was made patient (`phpredis-hides-errors.patch`), with phpredis 5.3.7. Twenty other callers behaved as go-redis does behind a balancer: a timeout of 3 s, and a resend to the other gateway. The stalls lasted 6 and 5 s.

| | phpredis's transaction | The others' `MULTI`, `INCR`, `EXEC` |
|---|---|---|
| Today | An empty result, though it applied | `UNKNOWN`, and none counted twice |
| Every `EXEC` waits | Right | 20 of 20 counted twice |

So it trades one library's wrong answer for a commoner one's, and was not kept. The two send the same bytes. Within 3 s the gateway can only give an error, which phpredis hides, or close, which go-redis takes for a reason to resend.
