# An orphan yields to later writes of its job

## The problem

Sidekiq gives a write 3 s, tries once more, and then drops the job. In a stall of 10 s the write must therefore apply 4 s after its client has gone, or the job is lost. One Valkey does that, and still never puts it over a later write, since it runs what it has received first.
Our orphans had the first half. They had the second only within one gateway, so [one replaced a later score](bugs/orphan-replaces-a-later-write.md).

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Stamp the orphan with its arrival, and let the leader's table of send times refuse it | That table has 4,096 groups of tags for a whole node, and a new leader guesses it. Every job of another process would cost the orphan its place |
| Refuse it after any later write of its key | Right, but the pollers and workers of other gateways write `retry` as soon as the stall ends. So jobs are lost again |
| After an outage the leader serves orphans first, for a moment | It does nothing for a gateway that is paused or cut off while the shard serves |
| Send `ZADD NX` | It keeps a later score, but brings back a job that was removed |
| Look through the shard's tokens, which have a digest and a birth | They last 18 s, do not show what a script removed, and an impatient write has none |
| A resend takes over an orphan that has landed | If the two come from different callers, a confirmed push is dropped. To tell needs clocks, and a wrong clock must not cost a saved write |
| **Each write leaves a trace of the jobs that it names** | Only an unanswered write is ever dropped. Writes of other jobs cost it nothing |

## The details

- **A trace is by name, not by change.** A `ZREM` that finds nothing is confirmed too, and so is a `ZADD` of the score that is there.
- **It needs no read.** Its name has the job's digest, the time and a new id, so an orphan finds it with one seek. A transaction across shards stages it, and its commit dates it.
- **No two clocks are compared.** An orphan says how old it will be at its call's deadline, and the shard counts that back from its own time. So it errs early, by up to 2.5 s. A worker that puts a job back just after it was queued would then lose it, so a push's trace includes the end of the list.
- **A push gives resends a head start.** An orphan and a resend at another gateway wake together, and only the orphan may be dropped. So it first waits for its shard, and then one second, which is a patient command's longest rest. A tag's orphans wait together, and only after a stall, or a client with a short timeout would keep their line from ever ending.

## My wrong guess

I took the evaluator's format for the cluster's. A gateway runs short commands across shards itself, at the oldest format, so `RENAME schedule elsewhere` left no trace. The image now brings its shards' format.

## Why this does not cure every write that was given up

The other writes are dropped as soon as their close is seen. What is left of [them](bugs/hidden-close.md) is a write whose close has *not* been seen, so that its client may be waiting. To refuse that for a later write of its key would fail live clients on every hot key, and a proxy that holds the write back too defeats any rule of arrival.
