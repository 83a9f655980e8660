# Following a live Redis

## The problem

An import from a file stops writes for the whole copy: about 95 minutes for 200 GB. Replaying a master's stream through a gateway is no way out.
A trial that did so 4 s late lost all 100 strings whose lifetimes had been renewed, and two fields of three in 100 hashes, with no error. It also could not resume, since `INCR` cannot be repeated.

## The design

| Need | Mechanism |
|---|---|
| No client writes, and nothing expires | One bit in each shard's ledger. It refuses writes, and the sweep treats keys as if they were locked. The follower's own commands see no expiry |
| Resume exactly | One row at the shard's first hash, with a position for each master, written with the changes |
| Splits | The child inherits the bit, and the split's last step copies the row. Nothing is held off |
| Two followers | Each start takes a higher number in every shard, which then refuses the lower |
| A wave | Every request is safe to repeat, so it is repeated. The stream waits in a file meanwhile |
| Where to resume | A plan in the first shard. It trails the shards, which skip what they have |
| A failover | `PSYNC` goes on only if the new master shares the stream as far as *any* shard has got. Otherwise that master's slots are wiped and copied |
| Compare and cut over | Processes of their own that read the plan, so the follower needs no port |

The follower works in rounds: all that has come goes to all shards at once, and the next round waits for the slowest. So one election delays every shard, and the next round is larger and cheaper.
A queue for each shard would avoid that, but needs a watermark across them. Nobody is served by the cluster yet, so only the lag at the cut-over counts.

## Options that were not built

| Option | Why not |
|---|---|
| Use the stream only to learn which keys changed, and copy those by `DUMP` | It would be one mechanism with `--events`. But each push to a long list would send the list |
| Stop the shard's time | Streams' idle times, and the rows of half-built keys, need the real one |
| Add centuries to every expiry | The cut-over would have to rewrite every key |
| Keep the bit in the row | Every write of every cluster would read that row |
| Trains for commands across tags | They would have to pass the door, see no expiry, and carry positions. Saving the destination's half first does the same without them |
| Acknowledge the true offset | The master would count the follower for `WAIT`, and could choose it for `FAILOVER`. It says 0. It leaves when the master begins to shut down |
| Keep the snapshot and the stream on disk across a kill | The follower would be tied to one machine. The cost is that a kill during the first copy, or deeper behind than the backlog, starts that master over |
| Compare again only the keys that changed | At this rate that is nearly all of them. [Every key is compared](bugs/cut-over-without-proof.md) while writes stand, which came after the figures below |
| `CLIENT PAUSE` | A paused write is acknowledged when the pause ends |

## Measured

`RATE=50000 test/faults/imports/follow_live.py`, on eight quiet cores that ran everything: ten nodes, two Valkeys 9.1, the load and the follower.
Each run has three kills of the follower, a `FAILOVER`, two nodes leaving with notice while a third dies, and 8 shards splitting into about 28.
The source took 50,700 to 50,900 writes a second. The judge is Valkey's own digest and the exact expiry of each of about 80,000 keys, on an export. All matched in every run that ended.

| Run | Median lag, s | Worst lag, s | Writes stopped, s |
|---|--:|--:|--:|
| First | 0.3 | 6.0 | 0.23 |
| Second | 0.3 | 8.0 | 0.25 |
| Third | 0.4 | 8.0 | 0.34 |
| The master is killed, and its replica promoted 2 s later | 2.4 | 18.2 | 0.26 |
| 256 shards that do not split | 0.2 | 2.0 | 0.21 |
| The first version | 1.8 | 4.4 | 0.16 |
| The same, with full requests going along | 0.3 | 4.0 | 0.23 |

The worst lag includes 3 s in which the follower is kept down. The 18 s were not traced; nothing was copied again in that run. The first copy took 500,000 keys of 200 bytes in about 6 s, and comparing them 11 s, once each.

**The first version** sent only the two shards that a command across tags needs. With few shards and ten such commands a second, that served the shards in turn.
On the shared cores, at a load of about 160, it fell 26 s behind in a minute. Now every shard with half a request's worth goes along. That was not run again at such a load.

**The limit that remains** is commands across tags whose effect depends on data. `RPOPLPUSH` ran at 152 a second, since each takes two saved writes and a read in turn.
A job queue without hash tags can exceed that. The way on is to have the source's shard keep the popped element in a row until the destination has it, so that pops need not wait.

## Found on the way

- A request that was given up could land between two steps of a wipe, behind its cursor. The first step now raises the position.
- A new copy could begin between the last comparison and the opening. The cut-over now freezes the plan, and reads it once more.
- Valkey puts `CLUSTER SETSLOT` in the stream, which was first reported as an unknown command.
- Masters do not pass on every count and time of a stream's groups, so the comparison leaves those out.

Redis 7.4 and 8.8 pass `follow_sources.py` too. Nothing was run against ElastiCache or Sentinel. The deterministic simulation never shuts a shard: the planted bugs are caught on the cluster in memory.
