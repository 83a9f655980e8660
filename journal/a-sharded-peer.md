# Dragonboat as a peer

etcd is one Raft group, so a sharded store should beat it. Dragonboat is sharded Raft with linearizable reads, but only a library. Whatever we built
round it could decide the result, so each doubtful choice went its way.

| Choice | Taken | Not taken |
|---|---|---|
| Routing | Clients go straight to the leader, and hear of a move at once | A proxy like our gateway, whose cost would have been our code's |
| Leadership transfer | The front lets a shard's requests finish first | Letting them wait for a timeout if they are lost |
| Moves | Spread over two thirds of the notice, as ours are | All at once |
| Tick | 200 ms | The true round trip, as its docs say: every replica is ticked each time, 213,000 times a second on a host |
| Log store | Pebble, its default, with 256 MiB of write buffers a host | Its default 2 GiB: six hosts set aside over 40 GB and filled the disk. Tan sets aside a file for each replica, and was not run |
| The rows' Pebble | With its own log, unsynced | Without: each `Sync` is then a flush, on a worker that other shards wait for |
| etcd's wave | A follower, on a fresh cluster | The leader, or after the peaks, when it holds gigabytes of revisions |

Two things went wrong on the way. A read at a new replica is the test that it has caught up, but the first can be lost, so it is repeated. And removing
the old replica failed 16 requests that it still had, so the move now waits for those.

The number of workers is left open. In one short wave each on an overloaded machine, the worst p99 was 639 ms with 16 and 170 ms with 2, which that
machine's noise could explain. Try both before quoting a figure.
