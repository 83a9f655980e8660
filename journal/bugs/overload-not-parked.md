# An overloaded shard was not parked

**Found by** a model-made test that followed earlier testers' leads.

**How it showed.** Three followers got 30 s of notice while writers overloaded the leader's link of 100 Mbit/s. After the deadline no key could be read (`test/faults/waves/overload_not_parked.py`).

**Cause.** Writes stopped only when parking began, 3 s before the deadline. The entries on their way were bounded by memory alone, which at that rate was over ten seconds of them, and more on a larger node. Parking's entries waited behind them.

**Fix.** A leader bounds its queue in time (`replica/queue.go`): by the age of the oldest entry, and by what the links need for all of them. Before a deadline that it must act on, it takes only what will have crossed 3 s ahead of it.
That counts the lag of the best voter that stays, the rows that prepared transactions will log again, the node's other shards, and twice the slowest recent entry. A write is judged by the rows that it has made, so a small request cannot get round it.

Two waits in parking itself were also at fault. The half second for sealing ran while the queue drained, and now begins when the staying voters have it all. And a staying voter that counted as caught up could be far behind in bytes.
The shard now parks without one that still lacks committed entries after a second.

**What else was tried.** The finder moved parking to 12 s before the deadline. That passes the script, but refuses every write for 9 s more and fails with a longer queue.

**Cost.** Writes that would have waited over a second behind others are refused as busy and held by the gateway. Where `--link-mbit` is not stated, 100 Mbit/s is assumed: a shard then has at most 23 MB and one write on its way,
and one that is about to park refuses large writes some seconds sooner than a fast link would need.

**Test.** The stories `parking_under_overload`, `parking_behind_a_large_write` and `parking_of_a_busy_leader`.
