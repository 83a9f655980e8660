# Ordered pipelines collapse on uneven hosts (open)

**Found by** the first run of `bench/mainjob`, which was the first to join two things that had only been tried apart: pipelines and uneven hosts.

**How it showed.** 24 nodes on 8 cores, 1,500 operations a second, Zipf keys, up to four requests in a round trip, no `MULTI`, and no machine lost.
In 35 s, release 0.9 failed 1,289 to 6,848 requests of about 58,000, and its worst p99 was 3.6 to 5.9 s. At 5,000 a second, with a silent loss, it failed over a quarter. `4c5a33c7` is alike.
The first version, which keeps no order, had no error and 133 to 176 ms in the same weather. No answer was wrong, and no write was lost.

```
NOTAPPLIED the transaction did not get all its keys together within 2.5s
NOTAPPLIED shard 2024 has this key locked by a transaction that is not settled yet
```

```sh
taskset -c 0-7 spotkv sim run scenarios/uneven-calm.yaml --dir /dev/shm/uneven
```

**Cause.** Not traced. With one request a round trip the same builds do not collapse: see [the runs](../what-users-send.md#every-run).
A guess from the errors: a pipeline across tags is a transaction, and holds its keys until the slowest of its shards has answered. The hottest key has about 9% of the requests, or 135 a second.
Once a lock is held for tens of milliseconds, more pipelines want that key than can have it, and those that wait hold their other keys.

**Fix.** None. [The design for ordered pipelines](../takeover-and-order.md) takes no lock for most short ones, and takeover shortens the waits. Their targets on uneven hosts were set from runs with one request a round trip, so they need both.
No test in CI shows this. The scenario takes 8 cores for a minute.
