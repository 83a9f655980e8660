# A read that is alone on its connection waits

## The problem

Django's sessions take a failed read for a missing session, and phpredis returns `false`. So `NOTAPPLIED` became a blank cart: after 4 s of an outage,
and under overload after 150 to 800 ms with no fault at all (`test/faults/libraries/django_blank_cart.py`, `django_blank_in_overload.py`).
Any reply but the value is wrong for these libraries, and so is a closed connection. That leaves waiting.

## The rule

The failure of a read is withheld while it is its connection's only command for the shards, and the read is tried again. It gets the failure as soon as
another command comes, its client closes, or a `--hold` that the operator gave has passed. A client whose name ends in `impatient` gets it at once.

The first try is as before, so overload is detected as before and writes keep their limits. Later tries wait in the router's queue for pipelines.

## Options

| Option | Why not, or why |
|---|---|
| A longer default hold | It only moves the limit, and overload ignored it |
| Each read tries again every 200 ms (a prototype of 16 lines) | It mends the checks, but 500 waiting reads make 75,000 tries in 30 s. It also repeats a read under which two nodes have died, until the shard is gone |
| A call that never expires, in the router's lanes | It is free for one shard. But a read across tags or a `SCAN` would read its other shards again at every hold, and each layer above needs to know of it |
| Ping the shard after every failure, then run the read | Under overload every read would cost two calls. So only a failure that blames a shard has a ping |
| **A line for each shard at the gateway** | One read at a time pings a failing shard, and each answer lets two more go. The same 500 reads make under 100 more tries. It works on whole commands, so the three kinds of read share it |

A failure now says whom it blames (`router.Blame`). One that was never sent needs no line, since trying it again reaches no node until the window has room.
One that blames the request is never repeated.

## Wrong guesses

- The rest between tries was first worked out when a read entered its line. Each then rested for the 20 ms that suited its first failure, and the test counted 625 tries.
- At first the read at the head of a line tried its own command. A model-made test found `GET`s stuck for 37 to 40 s after their shard had returned, behind 60 `MGET`s that each spent a hold on another shard.
  So a line now moves by pings. The price is that reads which fail for their key alone, as behind a lock, each try again by themselves.
- The gateway's ordinary bounds of memory seemed enough. In a model-made test, 300 waiting `MGET`s of 2,000 keys had every write of 100 kB refused. Large reads now wait only in an eighth of the memory for commands.
- Letting the last read of a pipeline wait, once the others are answered, looked harmless. But if the pipeline had a write, a library that times out sends that again.
- `WATCH` does not wait. Its failure aborts the transaction, which no library takes for an answer. But it also [aborted the pool's next one](bugs/failed-watch-in-a-pool.md), so it waits now.

## Cost

Application threads wait through an outage, for as long as their own timeout allows. A read returns up to an eighth of its wait, and at most 1 s, after its shard does.
A gateway that stops during an outage takes its full 13 s.
