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

## Wrong guesses

- **That if nobody else has seen a hangup, no later command has come.** Clients that closed within 60 µs of a write and then read had the write sent after the read in 7 of 487,000 tries,
  on an overloaded box. A lock around the `epoll` call did not help. Readers that heed their own hangup removed it, and the rule above had 0 of 830,000. That fits a preemptible kernel which holds a socket's packets
  back while a thread is in a system call on it. A write that was already sent can still be missed in such a moment, and the guarantees say so.
- **That the history check could already say "before".** It ended an unknown write at the *return* of its session's next write. So "old, unknown; new, OK; read old" passed: the very fault.
  A planted read that skipped its fence survived 1,000 seeds. Calls now name the unknown writes that they bar, and the same bug fell after 460 seeds. A write that skips its fence falls after 13.
- **That a floor lasts.** A shard forgets a session at its latest recorded deadline, and a gateway's idea of a shard's time can go back. So a write behind a fence takes at least the fenced write's deadline.
