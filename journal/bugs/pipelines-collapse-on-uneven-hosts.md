# Ordered pipelines collapse on uneven hosts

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

**Cause.** A pipeline across tags was a train. It locked all its keys, also those that it only read, until the slowest of its shards had saved its try. So the hottest key served one train at a time, and a turn took 50 ms or more.
The simulation shows the same collapse, and a trace of longer pipelines there shows what follows. Trains queue at the hot shard while they hold their other locks. After 0.3 s each is called off, takes that shard for stalled, and comes back as one train for each of its pipelines. That lengthens the queue.

**Fix.** Short pipelines [run in rounds](../rounds.md), and hold no lock. Long ones do too while trains are jammed. A transaction [leaves its hot key unlocked](../hot-key-goes-last.md).

**Tests.** `TestShortPipelinesDoNotCollapseOnUnevenHosts`, `TestTransactionsOnAHotKeyDoNotCollapseOnSlowDisks` and `TestLongPipelinesLeaveTrainsThatHaveJammed`. Each fails without its fix.

**Left.** Pipelines of dozens of commands still take a second or two when trains first jam.
