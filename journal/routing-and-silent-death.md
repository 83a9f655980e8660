# Routing, and noticing a silent death

A reclaimed machine sends no reset. Its connections just stop, and TCP takes minutes to say so. Quiet shards have no
heartbeats either, so the first to notice a dead leader is usually a gateway with a request outstanding. The aim was a
stall of under 300 ms, without turning a slow node into a storm of retries.

"Model" figures come from `go test -v ./internal/router`: a simulated clock, 1 ms round trips, and voters that check a
suspect for 150 ms. The others were taken on a 32-core AMD EPYC box over loopback with TLS, while other work ran on it.

## Time the node, not the request

A timeout on each request has to outlast the slowest honest answer, such as a write behind a slow sync. Silence from a
whole node is a sharper sign, because a node answers a ping without touching its disk. The router pings a node that owes
an answer after 25 ms without a word, and after 80 ms sends its calls to another voter, naming the suspect. That voter
checks for itself. Writes apply once and there are no leases, so a false alarm costs only the extra attempts.

| Case | Stall |
|---|---|
| Model: the leader dies | 234 ms |
| Model: so does the voter asked next (first version) | 330 ms |
| The same, with that voter pinged after 45 ms of the leader's silence | 234 ms |
| Nine real nodes, `SIGSTOP` to a key's leader, then `redis-cli SET`, five times | 216 to 262 ms |

The first version probed only the dead machine's pool-mates, since they tend to die with it. But a shard's voters are in
different pools, so that never covers the stand-in, and a second death cost a second wait.

Silence is measured on a clock that gains at most 15 ms in one step of the router. Otherwise a gateway that was itself
paused would wake on its timer, before reading its sockets, and accuse every node at once.

## One call polls for the rest

If each held call backs off by itself, attempts grow with the calls held, which is worst under overload. Instead a shard's
held reads, and its held writes, wait in a lane from which one goes ahead every 1 to 20 ms. A success or an election frees
the rest. After `Busy` each success frees only two. Calls that a talking node leaves unanswered are mostly queued rather
than lost, so they are resent from a budget of 2,000 a second, or 4 MiB, for each node. At first it was 32 MiB. Under overload with values
of 64 KiB, a gateway then had 278 MB queued for 100 MB of calls, and 1,373 calls failed in 25 s. With the smaller budget, and a bound on a
node's unsaved writes, 61 did.

| Attempts in the model | Every held call polls, no budget | Lanes and budget |
|---|---|---|
| 1,000 writes through a leader's death | 20,000 | 2,020 |
| 10,000 writes refused as busy for 4 s | 1,940,000 | 10,203 |
| 10,000 writes unanswered for 4 s | 240,000 | 18,404 |

The stall was the same either way (235 and 234 ms). Reads and writes have separate lanes because a parked shard serves one
and not the other. At first a new call joined any lane that existed, even an empty one, and a failing shard took 16 ms to
refuse it instead of 1.

## Who writes to the socket

At low load an operation is about ten small frames, and waking threads costs more than the frames do. CPU time of both
ends for one 200-byte round trip followed by a 1 ms sleep, the sleep included, in three runs of 1,500:

| Way | CPU |
|---|---|
| A goroutine writes for the sender | 168 to 199 µs |
| The sender writes, on a non-blocking socket beneath TLS | 154 to 186 µs |
| The same, with system calls that bypass Go's scheduler | 111 to 142 µs |

The hand-off was expected to be the larger cost, and was the smaller. The likely cause of the rest is that an ordinary
system call wakes the runtime's monitor thread. Bypassing the scheduler is safe because these calls never block.

The dispatcher steps the router on whichever goroutine brought a frame, if nobody else is stepping, and batches whatever
arrives meanwhile. `GOMAXPROCS=8 go test -bench Calls ./internal/dispatch`, with echoing nodes in the same process:

| Nodes | Calls in flight | Calls a second |
|---|---|---|
| 12 | 1 | 23,000 |
| 12 | 256 | 273,000 |
| 12 | 2,048 | 923,000 |
| 128 | 2,048 | 419,000 |

The rate follows the calls in each frame, since one goroutine makes every write. The map of 200,000 shards takes 30 MB.

## After a partition

TCP doubles its pause with each retransmission, so a long cut could outlive its own healing. A connection for frames is
dropped after 2 s without an acknowledgement, and a dial is begun afresh every 0.9 s. With all packets dropped by nftables
for 0.3, 1, 1.7, 3.3, 7 and 14 s, the first frame arrived 0.36 to 0.91 s after the rule was removed.
