# Waiting through an outage is a setting

The defaults that this page chose lost jobs. [A stall costs no job](a-stall-costs-no-job.md) has what replaced them.

## The problem

Release 0.9 told workers from applications by their driver's name and by the keys that they had used, and a connection stayed a worker's for good. Model-made tests showed the price:

- One random binary key in 4,400 holds Celery's mark of a priority. After one such read, an application's `INCR` outlasted its timeout of 5 s, was sent again, and counted twice, or applied and got `NOTAPPLIED`. One job for RQ through the same client did the same.
- After `ZADD retry`, from a client without a name, a pipeline on other keys took 1,500 ms in place of 12 to 21, and a `SET` in an outage had no reply after 20 s.

Five more behaviours hung on a library's name. Each was added for one bug, and none could be seen or changed.

## The options

| Setting | Verdict |
|---|---|
| **Patterns of keys, command by command** | Chosen. It is the only one with a default, so RQ, Celery, BullMQ and socket.io need nothing. A pool that an application shares with RQ stays safe. With `*` it makes a gateway for workers |
| **A word in the connection's name** | Chosen too. `impatient` and `unordered` were there, so it is three lines. It is set where the client's timeout is, needs no operator, and can be set before the upgrade |
| A flag of a user | It needs a file of users, and a word that Redis's syntax lacks |
| A second port | Another listener, and another address in every chart, for what `*` does |

**Sidekiq has no default.** Its names are `queue:*`, `queues`, `retry` and `schedule`, which home-made queues use too. Their writes would outlast go-redis's 3 s, and a resend to another gateway would apply twice.
A right answer for those outranks a setting saved for Sidekiq. For the same reason no pattern looks for Celery's mark at the end of any key, so Celery needs a setting for queues with other names.

A command that is sent behind a patient one is not patient itself. It was tempting, since it waits anyway, but then `GET rq:1` would change the `INCR` behind it again.

## A resend of a waiting write

A patient write outlasts any timeout, so redis-py 8 and Sidekiq send it again.

| Option | Verdict |
|---|---|
| The resend takes over the first one's token, and gets its reply | Best for a true resend. But another caller's equal write would be confirmed without running, which loses it |
| It takes the token, runs if that is unused, and else gets `UNKNOWN` | Sound, but a shard would have to tell two kinds of repeat apart. It helps only in stalls between one and two timeouts |
| **It gets `UNKNOWN` if the first may have applied, and else waits** | Chosen. That is true whoever sent it, and is what an ordinary write would have got |

The guard for pipelines goes by a connection's first bytes, which miss a write among other callers' commands. So a patient write is remembered by its own digest. The 2 s of that guard are too short: redis-py 7.4 pauses for up to 2, 4 and 8 s. So these last 12 s.
A resend to another gateway still runs. The first gateway cannot tell the shard, which is away. One Valkey does the same (`resend_applies_twice_on_valkey.py`).

## The other habits

| Was for | Now | Cost |
|---|---|---|
| go-redis: an earlier slow call does not excuse a pipeline | Every client | See the next row |
| redis-py, node-redis, ioredis: slow calls shorten no hold | Only the name `patient` | Their pipelines of slow scripts can fail as the others' do. The error is true, and the other choice lets go-redis count twice |
| redis-py: a failed `WATCH` dooms nothing | Nobody | The pool's next transaction gets `EXECABORT`, once. For everybody, a client that ignores the error would commit unguarded |
| redis-py: a stopping gateway closes behind a reply | Every client | A stop with idle clients takes a second |
| go-redis, redis-py: `MOVING` | The name `movable` | One setting. ioredis and node-redis ask for it by default, and tear transactions |
| BullMQ: no wait after a gateway's pause | `--guarded-keys` | A flag. Without the exemption, finished jobs [run again](bugs/bullmq-reruns-after-a-pause.md), which Valkey spares them. A late script is as on Valkey (`closed_script_runs_on_valkey.py`) |
| Workers: `SCRIPT LOAD` waits | Every client, if it is alone | None known: it names no key, and a repeat does no harm |

## Tests

`application_taken_for_a_worker.py` counts to 2 in all four of its cases on 0.9, and `key_names_change_a_connection.py` gets no reply. Both hold now.
In `conn`, `TestOnlyASettingMakesAWriteWait` and `TestAResendOfAWaitingWriteDoesNotApplyAgain` are new. The simulation's callers now time out and resend, and a new crowd mixes patient and ordinary keys. `TestWorkerMutants` has their plants.

redis-py 8 was not run, since neither conda-forge nor Debian has it. Version 7.4 is run with its defaults, as its pull request 4082 gives them.
