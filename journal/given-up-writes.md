# Writes that were given up

## The problem

An application with a timeout of 50 ms sent `SET k old` just as the leader died, closed its connection, and got `OK` for `SET k new` on another. The key
ended as `old` for 58 of 200 keys. Nothing cancelled the first call, and the two waited for the election in no particular order. The manual's advice to read after `UNKNOWN`
was wrong for a like reason: a poll succeeds during the very election that holds the write.

The simulation claimed to check the first of these. It had no callers that gave up, and its check was too weak anyway: see below.

## Options

Only the chosen one was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Stop resending | Needed, since it narrows the gap across gateways too. But an attempt may be in a paused node's socket, or in a log |
| Order all of a gateway's calls on a tag | Needs no word from the caller. But a hot key would get one write a round trip, and its reads would wait through every election |
| Order only behind writes that are slow | Once every write is slow, a hot key's queue grows without end |
| Wait for the write's deadline | Rests on clocks, and an entry that is already in a log can commit later |
| A new entry that cancels one sequence number | Needs a new format, and so would not work until every node is upgraded |
| An empty write under the given-up write's own number | Works with old nodes, and waits for no other write. But it takes a round trip for each write, and a reply that is kept as a quotation cannot be recalled without the request |
| Raise the floor at once | Would make other callers' older writes fail as late |
| Wait for the floor to pass | Chosen. Old nodes already obey it. A later write is its own fence, and one empty write serves all waiting reads |

The price is that a fenced tag waits for older writes of other tags in its shard, for a hold at most. Fences are made only when a call needs one: retrying
them in the background would poll every parked shard for as long as it stays parked.

With the fence, all 200 keys read as `new`.

## Noticing the close

The old connection's reader may be waiting for room, or simply not have run yet, so the new connection's command can get to the router first. The kernel knows
sooner. All client sockets are in one `epoll` set that reports only hangups, and each reader looks at it after each read: one system call for a batch of commands.

A reader passes over its own hangup if no other connection has been heard since its last read. Otherwise `printf 'SET a 1\r\n' | nc -N` would always be refused. For the
same client's sake the answer to the attempt in flight is still awaited, which also saves most fences.

## A close behind a long pipeline

The kernel can report only a close that has arrived. A gateway that stopped reading at 1,024 commands left the close in the client's socket, behind the rest of a
pipeline, for as long as a shard stalled. With 3,000 `SET`s and a stall of a second, 40 of 150 keys that were acknowledged as new read as old.

| Option | Verdict |
|---|---|
| Read ahead without a bound | Any client could take all memory |
| Read ahead, and refuse writes past the bound | A bulk load would fail for its size |
| Probe with TCP keepalives | A socket that is closed but still has input to send answers them as a live one does |
| Probe with urgent data | A second byte can enter the client's stream |
| Remember which tags others have used since the last sign of life | Exact, but a hot tag would starve the pipeline, or its users would wait for a slow client's acknowledgement |
| Never read ahead, and fence every waiting connection's writes | Every deep pipeline would make hot keys take turns |
| Read 4 MiB ahead. Past that, fence the writes in flight, and use replies as probes | Chosen |

Only the last was built. A closed socket answers data with a reset, which no window holds back, and a socket that closes with replies unread sends one at once.
So a client that writes its whole pipeline before it reads is never waited for. None of 150 keys then read as old, and none of 2,000 with 40,000 `SET`s (22 MB).
The first test passed without the wait for a probe: with a key for each write, the reset always won the race. It takes writes that are queued on the tag of one in flight.

Two things changed afterwards. The fence began as a call of the router's, and moved into the gateway when a batch became many calls. And reading ahead only while the reader
waited was too late for a client that wrote 2 MiB and closed at once: its first batch followed the next connection's writes. The gateway now empties a full socket before it starts on it.

What was then left was measured by closing at a random moment within 50 ms, with no shard stalled, and at once writing the same keys on a connection that was already open. The machine was over four times oversubscribed.

| Pipeline | Tries in which an old write came last |
|---|--:|
| 50 `SET`s of 500 bytes | 0 of 98 |
| 3,000 | 1 of 116 |
| 40,000, replies not read | 0 of 79 |
| 40,000, replies read as they come | 3 of 86, and 12 of 89 unordered |
| 50, on a connection that is closed before it has had any reply | 17 of 75 |

## Closing those gaps

The same trial, on a machine about twice oversubscribed, with a trace of when calls started and how much input the kernel then held. Each column adds a change to the one before. A dash was not measured.

| Tries in which an old write came last | Before | Arrivals | Fence the next writes | No start during a backlog |
|---|--:|--:|--:|--:|
| 50 `SET`s on a new connection | 61 of 147 | 0 of 149 | - | - |
| 3,000 | 9 of 152 | 6 of 150 | 18 of 158 | 0 of 245 |
| 40,000, replies read as they come | 27 of 107 | 24 of 101 | 2 of 98 | 2 of 153 |
| The same, unordered | 16 of 100 | 15 of 102 | 5 of 97 | - |

**Arrivals.** A new connection passed over its own close, since nobody had been heard since it was accepted. The listening socket is now in the `epoll` set, so a reader sees at no further cost that
connections are queued, and those then heed their own close. Making readers wait for the queue would let a storm of connections stall everybody. The kernel's age of a socket is counted in ticks, so it would refuse `nc -N` in a loop.

**Fence the next writes.** A client that read its replies and closed sent no reset, and the next batch was not yet fenced. Now it is fenced before those replies leave. For that it must have been parsed, so a blind connection
queues a second window. The fear had been that others would wait for a slow reader, but a probe ends after two round trips and 1 ms whatever the client does. Holding back the last byte of the replies until the next commands are parsed would be exact.
It was not built then, since a connection that is blind for want of memory may have no next command. A [later fix](bugs/hidden-close-without-memory.md) holds it back until calm.
The first version fenced a whole queue, even one that goes command by command. With 2,000 pipelines of 256, blind for want of memory, that served 12,500 commands a second against 15,900 before, and 19,700 once only the next call was fenced (one run each, on an overloaded machine).

**No start during a backlog.** The guess was that the kernel's delay alone was left. The trace showed first batches starting with 70 KB to 1 MB unread, for two reasons. One short read passed for the end of a pipeline. And the
writer started whatever was queued while the reader was still emptying the socket. Mending only the first left 8 of 157, and only the second 14 of 238.

In both of the last column's failures a batch was already in flight when the client closed behind megabytes more, and its next command was read before those. Only fencing every deep pipeline would cover that, and hot keys would take turns.
A last run, on a machine three times oversubscribed, had 0 of 168, 1 of 160, 0 of 115 and 5 of 113 for the four rows. The unordered ones were not traced.

Those gaps, and the unordered ones, are in [hidden-close.md](bugs/hidden-close.md), whose design replaces waiting for a backlog to be read.

## Wrong guesses

- **That if nobody else has seen a hangup, no later command has come.** Clients that closed within 60 µs of a write and then read had the write sent after the read in 7 of 487,000 tries,
  on an overloaded box. A lock around the `epoll` call did not help. Readers that heed their own hangup removed it, and the rule above had 0 of 830,000. That fits a preemptible kernel which holds a socket's packets
  back while a thread is in a system call on it. A write that was already sent can still be missed in such a moment, and the guarantees say so.
- **That the history check could already say "before".** It ended an unknown write at the *return* of its session's next write. So "old, unknown; new, OK; read old" passed: the very fault.
  A planted read that skipped its fence survived 1,000 seeds. Calls now name the unknown writes that they bar, and the same bug fell after 460 seeds. A write that skips its fence falls after 13.
- **That a floor lasts.** A shard forgets a session at its latest recorded deadline, and a gateway's idea of a shard's time can go back. So a write behind a fence takes at least the fenced write's deadline.
