# Large messages on slow links

## The problem

A write within the limits, 4 MiB on links of 200 Mbit/s, got `UNKNOWN`, was sent up to 31 times, and stalled other keys for 4 s. The
links could carry it to all five replicas in under a second. Pings queued behind it, and a frame was heard only when whole, so the leader
and its followers took each other for dead. And four timers each sent it again: the router's 80 and 300 ms, the leader's 1 s for a reply to be
saved, and Raft's probe at every heartbeat.

## Letting small messages pass

| Option | Verdict |
|---|---|
| A second connection for large frames | The kernel would interleave for free. But a node cannot dial a gateway, connections double, and a shard's appends lose their order |
| Patience that grows with the bytes queued | The router had that, at 20 ns a byte. It is a guess at the link's rate, and other keys still wait |
| Pieces on the one connection | Chosen. It needs `TCP_NOTSENT_LOWAT`, or the queue only moves into the kernel |

Among large messages, first come first served leaves 40 KiB waiting behind 16 MiB. Equal turns make a burst all finish last, with all of it
half-arrived in the receiver's memory. Shortest first starves the largest. Alternating between the oldest and the shortest has none of these faults.

When the receiver has no room, the message is skipped and so lost. Waiting would stop the pings behind it, and two connections that each
hold half a message could wait for each other.

## Sending once

Longer timeouts need to know the link's rate. An inquiry does not: it is a small message that keeps its place *behind* the request, and its
answer keeps its place behind the reply. If the node does not hold the request when the inquiry arrives, and no reply has come when the
answer arrives, one of them was lost. Inquiring about every overdue request would be more uniform, but adds a round trip to each real loss.

## Wrong guesses

The simulation runs the real `wire.Sender` over limited links, and counts the bytes of a 1 MiB value. Five crossings are right for a write.

| Guess | What the simulation showed |
|---|---|
| With pings passing, no false alarm is left | 6 to 8 crossings at 1.6 MB/s. A pong still takes its turn among four followers' pieces, which is near the gateway's 80 ms. Large calls now stay with a silent node for 600 ms, while small ones go round it |
| An inquiry cannot overtake a reply | 6 crossings. It can, if it goes round by another voter. Such an answer is ignored while a large message is arriving from its author |
| A repeat of a small request is harmless | 6 crossings, in one run of 300. The repeat crossed the first piece of a large reply. The sender now drops a large reply that it has already queued |
| A node will never refuse an inquiry | The router's model did, which turned an applied write into a refused one. An inquiry now has an attempt number of its own, so that no node's mistake can do that |

## Result

Real processes behind `tbf` queues, on a machine that was busy with other work. Eight writes each, beside small writes to 16 keys.

| Write | Acknowledged | Longest small write |
|---|--:|--:|
| 12 MB at 750 Mbit/s | 8 | 0.6 s |
| 4 MiB at 200 Mbit/s | 8 | 0.7 s |

That is about the time that the entry needs to reach four followers, which a small write to the same shard must wait for.

Nearer the limit and before pacing, three rounds each, with the bytes that all nodes sent as a multiple of the value. Four is right for `SET`, one for `GET` and five for `GETDEL`.

| Value and links | `SET` | `GET` | `GETDEL` | Errors |
|---|--:|--:|--:|--:|
| 4 MiB at 50 Mbit/s | 4.2, in 3.3 s | 1.1 | 5.2, in 3.4 s | 0 |
| 1 MiB at 12 Mbit/s | 4.8 to 9.0 | 1.3 to 4.1 | 5.8 to 10.0 | 0 |

## A slow link's queue

The excess at 12 Mbit/s came from false alarms. With every verdict logged, the whole cell took the leader for dead several times a second, after 100 ms without
a pong, and its followers for up to a second. TCP had filled the link's queue and was resending. Five writes of seven saw an election and got `UNKNOWN`.

| Option | Verdict |
|---|---|
| More patience for a machine from which pieces arrive | Only followers get pieces, so the rest of the cell still raises alarms |
| Smaller TCP windows | Four followers at four packets of 9,001 bytes each are 100 ms already |
| Pace pieces on every link | `--link-mbit` is a baseline, and most machines can burst to many times that |
| **Pace them below 100 Mbit/s** | Three writes of three took 3.7 s and 4.3 to 4.8 times their bytes, and reads 1.1, with no alarm and no resent packet. Unpaced, a lucky one took 3.2 s |

## Refused writes

A large write that got `Busy` was sent whole at every poll of its lane. A node cannot keep it, since memory is what it lacks. Offering every large write
first would add a round trip to all. So only later attempts are offers, which also covers elections, and a write that had been applied.
