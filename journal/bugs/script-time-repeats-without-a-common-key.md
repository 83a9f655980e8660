# `TIME` repeated or fell between scripts of one shard

**Found by** a model tester's histories. The manual had been changed to allow the first case. A model that then read the code found the other three.

**How it showed.** With no fault, 97 of 20,899 and 473 of 11,450 calls got a time that another script of their shard had. They shared no key, and one of each pair spanned shards.

**Cause.** There were four ways:

1. A script across shards took its time from its fetches. The shards went on giving out times, mostly the same first microseconds of each millisecond.
2. A shard that it had only read never heard of that time, so its next script could get an earlier one.
3. Another script could read its keys between its fetch and its prepare, and have the later time.
4. So could one on another worker, even within one shard. A script that collects all entries up to its own `TIME` then missed one for good.

**Fix.** Each prepare [claims the time](../time-across-shards.md) in its shard. A worker's script runs again if it has read the time, and another that did so has read its rows meanwhile (`serve/looks.go`). After a second such loss the readers wait for it.

**Cost.** A script across shards that reads `TIME` needs a second attempt, with locks, if another script of those shards has had a later time meanwhile. A shard's own times go in steps of 2 µs. Scripts that do not read `TIME` pay nothing.

**What is left.** The claim needs format 9. Clocks that are stepped or differ between cells are [as before](script-time-goes-back.md).

**Tests.** `txn/times_test.go`, `TestAScriptIsLaterThanEveryOneThatReadItsKeyFirst`, `TestAClockGrantsEachTimeOnce`, two plants, and `script_time_without_a_common_key`.
