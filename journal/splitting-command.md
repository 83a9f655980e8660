# Splitting package command

`internal/redis/command` had 17,000 lines, and under half of them were Redis commands. Any file could reach into a tree's nodes, or write a member's row past the counts.
The feed of changes and new families of commands both have to change this code, so it was split first. Each step was a pure move.

## keyspace

It has the row layout: heads, collections, trees, counts, a request's limits, the sweep and dividing. That is 3,400 lines, which name no command.
`command.request` embeds `keyspace.Access` by value, so a command still writes `x.Load(key)`, and no pointer was added to the hot path.
Nodes, a collection's parts, and the functions that put and delete rows are private now.

A small program on `go/types` listed every reference across a proposed border, in both directions, and then did the renaming. The references that pointed up decided the seams:

| What the rows' code reached for | Seam | Not chosen |
|---|---|---|
| Keyspace events, in `settle` | `Observer.KeyChanged`, the one call for each changed key | A list of changes that the caller drains. An event sets an alarm at once, so rows would be written in another order |
| A transaction's locks and limits | `CrossShard`, a plain struct that `command.sharing` embeds | An interface. `Exceeded` reads it in every loop |
| The copy of other shards' rows | `Image`, an interface of seven methods | Moving the image down. It holds a script's stand-ins, its `TIME` and its random seed |
| The horizon of tokens, alarms and arming, in the sweep | `Housekeeper`, with four methods | Moving alarms down. They know kinds of events, and the bells of pub/sub |
| The names of rows that a child inherits | Arguments of `Divide` | |
| The reply's length, for limits and for undo | The buffer, `Out`, lies in `Access` | A callback in every check of the limits |

The callbacks take a `Head` by value. A pointer that passes through an interface escapes, and would put the head of every `GET` on the heap.

There are two types `DB`. `command.DB` has the method `In`, which builds a command, so it cannot be an alias of a type that knows none.

### For the feed

- `isObserved` says whether the observer is called. It is `Notify != 0` today, and a follower's commands clear `Notify`.
- The observer sees a transaction's changes when its commands run. The commit, `_apply`, copies rows past it. Events get there as staged rows that are never stored.
- `Undo` restores `eval.Effects` and the rows, so notes that are kept in either are taken back with a failed command.
- Lists and streams call `Insert`, `Overwrite` and `Cut` themselves, and streams write `Inline`. Their edits cannot all be told from inside `keyspace`.

## ingest

It has restores, imports and follows: 1,000 lines, and 19 of the 57 hidden commands. It lies above `command`, and registers those from its `init`, through `RegisterHidden`.
A program that answers them imports it for that. One that forgets gets "unknown command", and nothing worse. The methods that `command.Keyspace` had for these jobs are now functions.

The first border took everything about restores. Its list of references back had the leases, which `ONCE` reads, and the seal and the note, which a flush deletes.
Those could have been callbacks, registered with the commands. But then a token's safety would depend on what a program links. So:

- Leases and doubt stay with the tokens, and the door of a shut shard stays in `command/door.go`. A flag, `PassesDoor`, replaces its list of names.
- The names of rows that a split or a flush must know are in `keyspace/hidden.go`.
- `Restorer`, which turns entries into keys, stays too. It needs the inside of streams and tokens.

## topiclog

It has the exchanges of pub/sub: 1,000 lines and seven hidden commands. It lies above `command` too.
Below it, like `keyspace`, it would have had to take alarms, glob patterns, topics and turns along, and the gateways' requests would have stayed behind.

`command` meets an exchange in four places: `PUBLISH`, a bell's alarm, a bell's row in an image, and a transaction that stages a message. They are the methods of `Broker`, which `topiclog` registers.
This is the weakest seam of the three. A program that evaluates `PUBLISH` without importing the package answers "internal error". Two tests of parcels in `core/replica` failed for the lack of that import.
Passing the broker and the hidden commands to `NewEvaluator` would let the compiler check it. That has about 30 callers, and the table of commands is global, so it was not tried.

## What is left

`command` went from 17,400 lines to 12,600. It still has 31 hidden commands, and these jobs beside users' commands:

| Job | Why it stayed |
|---|---|
| Transactions across shards | Not tried. Scripts and tokens ask the image what it lacks, and the evaluator runs commands on it |
| Tokens, with leases and doubt | Not tried. `ONCE` is a user's command, and transactions stage its rows |
| Keyspace events and alarms | They need each command's name and arguments. The feed's observer will sit beside them |
| Rights | Their border is narrow, but the evaluator checks a script's rights. That needs a seam which cannot be left out, so not one that is registered |
| Entries, `Restorer` and `Exporter` | `DUMP`, `RESTORE` and `COPY` use them |

The tests of the three new packages still lie in `command`, since they work through commands.

## Checks

- The trace hashes of seeds 1 to 100 are the same before and after each step.
- Each of the package's 152 benchmarks allocates as often as before. An open stream takes 16 bytes more, since it now holds its request.
- Instructions for one operation, by Cachegrind, as the difference between a long run and a short one. Shorter runs of the `HSET`s differed from these by up to 8%, so their gain is noise.

| | Before | After |
|---|--:|--:|
| `GET` | 5,779 | 5,781 |
| `SET` | 9,424 | 9,432 |
| `HSET`, 8 fields | 11,548 | 11,419 |
| `HSET`, 5,000 fields | 17,321 | 17,116 |
| A job through a stream | 472,479 | 471,653 |
