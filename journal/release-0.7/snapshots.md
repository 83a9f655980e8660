# Snapshots

A new replica pulls a snapshot of its shard from a node that holds one, on a connection apart from requests. Tell each node its
bandwidth with `--link-mbit`. Without it, the node finds the rate from delay alone.

## The scheduler

Each node has one queue for its background work (`internal/core/scheduler`). Work asks for a chunk at a time, and is served in strict order of class.
Within a class, the shard with the fewest safe copies goes first, then the earliest deadline. Requests never wait in this queue.

| Class | What it is | Its pace |
|---|---|---|
| Urgent repair | The shard has three live copies or fewer, or its deadlines would take its majority | None: it goes as fast as the network allows |
| Repair | The shard lacks a safe copy | [The planner's](placement.md#pace). For a voter that fell behind, or without a planner, enough to empty the node's queue of them in 10 s, counted from its peak |
| Compaction | | [2 MiB/s, rising with its backlog](storage.md#compaction) |
| Routine move | A standby, or a move for balance | 1 MiB/s, and less on a link of under 300 Mbit/s |
| Backup | | The same |

Any class goes faster than its pace while something is spare. Snapshots share the *spare rate* each way, the most urgent first. Compaction
and the scrub get what snapshots leave of 16 MiB/s, and take nothing from them.

The spare rate starts at 16 MiB/s. While routine moves run, it rises as long as the node's requests do not feel it:

| | |
|---|---|
| The calm | The node's last 4,096 sampled waits, from when no routine move had run for 10 s. Writes count, and reads that need the disk or a quorum of the leader |
| A slow request | One that waits over 1.2 times the calm's 98th percentile |
| Every half second | With no slow request the rate rises by a tenth. With 2% it stays, and with more it falls, by half at most |
| Its range | 16 to 128 MiB/s, and never over half of what requests leave of the link |

Both ends of a snapshot keep to their own rate. A node that serves nothing, such as a new machine, goes to the top of the range. So does one that only
serves reads from memory. `spotkv_node_spare_bytes_per_second` has the rate.

A chunk waits for three things in turn. A deadline raises only the first.

| It waits for | Which allows |
|---|---|
| `pace` | Its class's pace, or what is spare |
| `path` | The rate at which chunks can arrive from one zone without a queue |
| `link_in`, `link_out` | 91% of `--link-mbit`, less what requests use. Snapshots keep at least 25% |

`spotkv_node_snapshot_wait_seconds_total` has the time spent at each, by `resource`. Time at `pace` means that snapshots are on schedule.

A path's rate rises while the round trips of chunks stay near the shortest seen, and falls when they grow. Routine work backs off at 1.5 ms of
extra delay, a repair at 3 ms, and an urgent repair at 7.5 ms. So where machines share a thin link, the more urgent work wins it.
Work that a path holds below its pace is late, and then bears the delay of the class above; a late urgent repair bears 15 ms.
If the delay remains at the lowest rate, late work takes it for somebody else's and speeds up again.

For repairs the scheduler does not measure the disk or the processors. A receiver that is short of either takes its chunks later, which slows its paths.

## Sources

A node receives four snapshots at a time. Those of a less urgent class do not count against that.
It avoids a source that is ailing or within 2 s of its deadline, and otherwise prefers its own zone.

| Class | Uses another zone |
|---|---|
| Urgent repair | As soon as its own has refused |
| Repair | After trying its own for a second. Above 16 MiB/s it prefers a doomed machine in any zone, because requests have left that machine |
| Routine move | Only if its own has no source that answers, or has failed it ten times. It waits for a busy source as long as that takes |

A source is busy if the snapshot would wait behind three others (eight for a routine one) or behind 4 s of its link. It never sends more than 24 at once.
A receiver gives up on a silent source after 2 s, and a source on a silent receiver after 10 s.

## The log under a snapshot

A snapshot is of use only with the log written since. Every replica keeps that log until the new member has caught up, so a snapshot outlives
its leader. What does not fit in [memory](memory.md) goes to `spool/` in the data directory.

So that the member does catch up, the shard's writers may have to wait. Other shards' writers do not. A write that does not fit waits, and smaller ones pass it.

| The member | The shard's writers |
|---|---|
| Is fetching its snapshot | May write the shard's size, or three quarters of `--memory-mb` if that is more. After that they get 1 MiB/s |
| Is taking the log | May write half of what it acknowledges |
| Is a voter that has fallen behind the log in memory | The same, unless its machine is [slow](slow-machines.md) |
| Is silent or ailing | Do not wait. After 10 s its log is let go |
| Is a standby | Never wait. If they outrun it, it is dropped |

The spool never fills a disk for a standby. Once a machine is within the log's share of memory of being [full](storage.md#a-full-machine), it spools only as a leader,
and only for a voter or a repair. A standby whose log then outgrows memory is dropped. If the disk is about to run out or a spooled file is damaged,
the log is let go and the snapshot is fetched again.

A snapshot also holds on to tables that compaction has replaced. So a source whose disk runs short first breaks off its routine snapshots, and is full only if it is still short 2 s later.

## Protocol

The receiver sends a request, and then grants the sender one chunk at a time, keeping about a round trip's worth outstanding. A chunk is 4 ms
at the path's rate, from 1,400 bytes to 256 KiB. The sender answers with data and then the total of bytes, or with a refusal.
A snapshot that becomes more urgent, as when a standby is called up half built, moves to its new class at both ends and keeps what has arrived.
The data is the shard's state and its [tables as they are](storage.md#moves).

A message is a version (1 byte), a kind (1), the body's length (4), a count (8), a time stamp (8), the body, and a CRC-32C (4) of all that.
Connections are reused for 20 s. On Linux the receiver writes past the page cache, so a new replica's first reads go to the disk.

## Figures

### A rebuild

A quarter of 24 nodes with 600 MB each are reclaimed, on 32 cores (AMD EPYC). Time is from the replacements' arrival, and the ratios are of writes' worst 10 s p99 in the rebuild to the calm's.

    DIR=/var/tmp bench/fleet/one-box bench/fleet/rebuild.yaml

| Disks | Build | Standbys back, s | p99 over calm |
|---|---|---|---|
| One real disk for all nodes | `19472a2` | 45, 45.5, 45 | 1.1, 0.9, 0.7 |
| | Today's | 18.5, 33, 18 | 1.1, 1.9, 2.4 |
| In memory | `19472a2` | 45.5 | 1.1 |
| | Today's | 34.5, 42, 43.5 | 1.9, 1.1, 1.2 |

The aim is half the time within 1.3 times calm, and only one of these runs meets both. The shared disk's calm ranged from 6 to 21 ms, and rare long stalls slow a rebuild only briefly.
In memory the calm is 3 ms, and the rate stays near its floor.

### Thin links

Each receiver fetches four repairs at a time, with a pace that it cannot meet, beside requests of 100 bytes. All share one `tbf` queue with a burst of 2 ms.
No tables are written, so only the network limits them. Each row is one run of 3 s, on a busy AMD EPYC virtual machine with 32 cores.

    go test -c ./internal/driver/snapshot && unshare -rn ./snapshot.test -shaped -test.run '^$' -test.bench Shaped -test.benchtime 1x

| Link, Mbit/s | Shard | Rows, as a share of the link | Requests' p99 |
|---|---|---|---|
| 20 | 100 KB | 88% | 0.3 ms |
| 200 | 100 KB | 83% | 2.3 ms |
| 1,000 | 40 MB | 76% | 1.0 ms |
| 20, not told | 100 KB | 89% | 15 ms |
| 200, not told | 1 MB | 77% | 23 ms |
| 1,000, not told | 40 MB | 68% | 7.1 ms |
| 50, shared by 8 receivers | 100 KB | 89% | 13 ms |
