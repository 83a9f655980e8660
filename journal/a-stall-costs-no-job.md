# A stall costs no job

## The problem

Release 0.10 made [patience a setting](patience-is-a-setting.md), and left Sidekiq and Celery's named queues out of its default. Model testers then lost jobs or workers at default settings in eight ways, with stalls of 3.4 to 10 s. One paused Valkey lost none of 8,047 jobs in the same stalls.
The aim was that a stall of 10 s costs nothing that it would not cost on one Valkey, while the gateway still guesses nothing from a client's library or its past.

## Which commands wait

| Option | Verdict |
|---|---|
| Only blocking commands | Not enough. A poller's `LPOP` still applies behind an `UNKNOWN` |
| A pop gets a hidden token, and waits only once it is in doubt | It loses no job, and keeps `NOTAPPLIED` for a pop that is sure not to have applied. But pollers exit at that error too, and it is a third kind of waiting to explain |
| **Every pop and every blocking command is patient** | Chosen. It is one list of names |
| Every push too | It would cover the sending of Celery's tasks to a named queue. But then no list's write is refused when durability cannot be met, and every library's resend of a push meets the guard. Not taken |
| `GETDEL` and `HGETDEL` too | They take values, not jobs. Not taken |

The earlier page left Sidekiq's names out, since home-made queues use them too, and a resend through another gateway can apply twice. That is what Valkey does in a stall, and the other side of the trade was a confirmed job that is gone. So they are in.

`TestDefaultPatternsCoverTheLibrariesKeys` runs each library against a Valkey under `MONITOR`, and has that Valkey match the keys. A list made by reading the libraries still missed two of Celery's: `celery@HOST.celery.pidbox` and `celeryev.ID`.
Sidekiq names keys after its process, and Celery's priorities follow any name, so some patterns now start with a star. An ordinary key took 378 ns to miss them all when only a plain ending was compared first, and 205 ns once the part behind the last star was, both on a busy machine.

## Tokens

`TestEveryPatientCommandOutlastsAnOutage` derives a call from each command's syntax, and plays it in seven forms through an outage and without.

| A write that had no hidden token | Now |
|---|---|
| It has its client's token | It is tried again for half of that token's life. It ends its batch, since a refusal does not spend such a token, and its repeat could otherwise land behind the next command |
| A `MULTI` with a `ONCE` on one command | It gets a hidden token for the whole. Shards always took that |
| A script with no `KEYS` | From format 9 its token lies at the tag of the empty key, where such a script is sent anyway. That first missed a transaction that only watches keys, and goes to those: the comparison with Valkey got `MOVED`. To wrap it in a transaction with a made-up key would have needed no format, but every error would have needed translating back |
| `FLUSHALL`, `CONFIG SET` | They wait until every shard answers, and fail as `NOTAPPLIED` while no part has applied. To repeat a flush that may have applied could delete a key twice |
| A `MULTI` across tags that reads whole collections | Unless it pops, it can still get `UNKNOWN`. A token would bring the collections to one shard. The table test plays those on one tag |

## Memory

Waiting commands used to be refused once the gateway held 32 MiB. Now their connections are no longer read, and a patient command that finds no room is put off.

The first version refused a connection that held half a transaction when no whole patient command was left to free memory, since such connections could wait for each other for good. In the test, 100 of them were refused just after the outage had ended.
So one at a time may overdraw instead. To hold each script's source once was not needed: with BullMQ's 2,000 waiting adds the gateway held 32 MiB.

## What a tester of this found

| Find | My wrong guess | Now |
|---|---|---|
| [Sidekiq 8 lost 5 of 5 failed jobs in a stall of 10 s](bugs/sidekiq-loses-retries.md) | That a client which times out loses its job on Valkey too. That holds only for a pop | Its adds outlive their client |
| [An empty list filled its machines](bugs/empty-queue-fills-its-machines.md) | That a token is small. A pop's holds the job | Tokens go after 18 s, and large replies at once |
| [A shard that was down failed a shared connection's other shards](bugs/write-refused-before-its-hold.md) | That failing early served nobody | It begins after 10 s |
| [A pop behind a failed write](bugs/pop-behind-a-failed-write.md) | That a patient command and an ordinary one seldom share a tag | It asks about its token |
| Celery sends a task to a named queue twice, 4 of 200 | None: that push is an ordinary write, and Celery repeats it after `UNKNOWN` | [Its envelope makes it patient](bugs/celery-runs-tasks-twice.md) |

## What it costs

- Every pop leaves a token with its reply on its shard for about 20 s, and a pop that finds nothing is now a write to the log.
- A pop on a parked shard waits, where it was refused.
- A patient connection's writes with tokens of their own go one to a batch.
- For the first 10 s of an outage, each write to its shard holds its caller for 2.5 s. All but the first were refused at once.
