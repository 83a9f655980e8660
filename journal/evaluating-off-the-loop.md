# Scripts and disk reads leave the event loop

## The problem

A node has one event loop for all its shards, and evaluated every request there. Two findings had that one cause. A script could hold
the loop for 250 ms, or for seconds where its limits missed the work, which is longer than peers wait before they call a machine dead. And a
read of an uncached row blocked it too: with a disk that takes 2 ms, the calm p99 was 26 ms, because other shards' appends and confirmations queued behind the read.

## Options

| | For | Against |
|---|---|---|
| Fetch the missing row on another goroutine, and retry on the loop | Nothing to validate. A prototype took reads' p99 from 26 to 6.8 ms | No help for scripts or scans, so they need a second mechanism. One retry for each dependent row |
| Lock the shard while a worker evaluates | Simple | One script keeps every key of its shard waiting, and a shard does one disk read at a time |
| Lock the declared keys | No wasted work | A script may use any key with the same tag, and a scan declares nothing. Safety would rest on a list that users write |
| **Evaluate on a snapshot, and validate on return** | One mechanism for disk reads, scripts, scans and sweeps. Safety rests only on what was really touched | Work can be wasted, and a hot key can starve a slow script |

Only the last was built, so the rest of the table is argument, and the prototype's figure is from before. Latches close its gap, and they are only a matter of
progress: the simulation's scripts declare a different key than they use, so that validation is all that protects them. Taking it out fails 7 of the first 54 seeds.

Requests that find their rows in memory still run on the loop, since a hop to a worker and back costs more than they do.

## Lanes

One pool of workers could not be both safe and fair. Sixteen scripts at their limit of 64 MiB do not fit a node, and with fewer workers a disk read
waits behind an endless loop. So a request starts with small limits, and starts again with larger ones if it passes them. The work thrown away is at most
about a millisecond for each lane. Large commands and long scripts have a worker each, so a stream of endless scripts delays only other long scripts.

## What we did not foresee

- **Unchanged rows are not enough.** A script that finds a key alive and renews it can return after a read has seen that key expire. No row has changed, yet
  the key would come back. So a call also reports the earliest expiry that it took for the future, and runs again if the log's time has passed it. Without that, 2 of the first 41 seeds fail.
- **A hung disk became invisible.** The frozen loop used to make the node silent, which moved its leaders. Now it answered pings, and with no write
  able to finish its read, nothing waited on the log either. Two seeds showed a shard stalled for 4 s. The oldest running read now counts as the log does.
  The threshold was 2 s, which could never have met a promise of 2 s, and is now 1 s.
- **A write's stamp was its position in the log,** which a worker cannot know. It is now the position at which the evaluation began. That is still unique, because a
  write commits only with all the entries before it.
- A planted bug that fills the cache with a row from before a checkpoint survived 1,000 seeds: it also needs an eviction in between. The guard stays, on argument alone.
