# From the socket to the step

In a cell of 125 nodes and 256 gateways at 37,500 operations a second, an operation cost the nodes 900 µs and a gateway 400, and took 8.0 frames and 9.8 packets.
The targets were 8 packets, and 1,400 bytes between zones for 1,850. Nearly every frame there holds one message. In its profiles 46% of a gateway was system calls,
and 13% of a node was the transport's and the wire's own code, with its allocations and TLS.

**What follows takes 4% off the CPU and three quarters of a gateway's allocations. It takes no packet off.**

## The yardstick

`bench/yardstick` runs builds and the floor [at the same moment](release-0.7/benchmarks.md#the-cost-of-an-operation). Two copies of one build agreed within 4% on an overloaded host,
mostly within 2%. A gateway's figure is the steadier. Once the host was so overloaded that reads took 500 ms, even the counts of packets were of no use.

## Each change by itself

Six builds at once on a quiet virtual machine of 32 cores, each with six nodes at 290 operations a second, 12 gateways, 70% reads and disks in memory. Each row adds to the one above.
Ratios are the range of three runs, and counts are medians for an operation.

| Change | CPU in all | Gateways' CPU | Their sleeps | Allocations: nodes, gateways | Bytes |
|---|--:|--:|--:|--:|--:|
| Before | 1 | 1 | 2.99 | 89, 14.2 | 4,773 |
| A datagram's header as a difference | 1.00–1.02 | 0.99–1.00 | 2.97 | 90, 14.1 | 4,656 |
| No Go timer in a gateway's calm, and `TCP_INFO` by a raw call | 0.98–1.01 | 0.96–0.97 | 2.67 | 88, 14.1 | 4,649 |
| Frames are reused, short ones are decoded in place, and the outbox keeps its lists | 0.96–0.97 | 0.94–0.96 | 2.65 | 73, 7.7 | 4,640 |
| `sendmmsg` and `recvmmsg`, with no closure for each call | 0.96–0.97 | 0.93–0.96 | 2.65 | 67, 3.7 | 4,628 |
| Not kept: the router writes a lone reply to the client itself | 0.96 | 0.94–0.95 | 2.65 | 67, 3.6 | 4,619 |

- **Two timers were a tenth of a gateway's sleeps.** One looked for hoarders ten times a second, and one for lost datagrams five times. Each also woke Go's monitor thread, which then naps several times.
- **Batching saves system calls, but hardly any CPU.** A read's fell from 20 to 16 on the nodes, and from 21 to 17 on the gateway. The cost of a send is in waking the receiver.
  It is kept for what loopback cannot show: Go's poller asks for room to write as well, and Linux reports that for every datagram that leaves a queue. A test program that sent
  three datagrams at a time slept 5.8 times a round, and 10.5 times behind a `tbf` queue. A network card should be such a queue; none was measured. So the socket is now behind an epoll that asks only for input.
- **A wrong guess was that hand-offs are dear.** On one processor, waking the client's writer is under 1% of a gateway. Two more pairs on a busy host showed no gain either, so the second way to write was dropped.
- **A reused frame is a new rule:** a state machine must copy a message that it keeps. Escape analysis showed none that was kept, and the seeded simulation recycles each frame as soon as it is received.
- **Not tried: one read for a frame on TCP.** The read that finds nothing can only be left out by never returning from `RawConn.Read`, and TLS pulls its input. It would take a coroutine for each
  connection, and all reads together are 3 to 4% of a process.

At the peaks, with all but the second change against none, one run on an overloaded host showed 0.96 of the CPU for reads, 1.01 for writes and 0.99 for both.

## Where a gateway's rest is

With 12 nodes and 12 gateways at 140 operations a second each, on a busy host, a gateway took 329 µs and the floor's 204. By `perf`:

| | Share |
|---|--:|
| Sleeping and being woken, 2.7 times an operation | 24% |
| Sending polls, writes and replies. Half of that is waking the receivers | 31% |
| Reading | 5% |
| Moving the timer for hedges, and reading the process's CPU time | 4% |
| Allocation | 1% |
| The router, the pipeline, encryption, Go's scheduler and the rest | 35% |

## Packets

In the real cell, each second had 176,000 frames of polls and answers, 26,000 of writes and replies, and 87,000 between replicas, for 13,000 writes. About 70,000 more packets
were bare acknowledgements. Every exchange on a quiet connection ends with one, so those of a write go only if its frames leave TCP.

The seeded simulation had 24 nodes at 58 operations a second, which gives each pair of nodes the real cell's rate. Real processes had the same, with six gateways, in three runs.

| Option | Packets an operation: simulated; real | CPU | Verdict |
|---|--:|--:|---|
| Riders wait 500 ms, not 250 | −0.39; −0.49 to −0.62 | −2 to −3% | No. A saved write would have only three copies for twice as long, and a lost relay be found later |
| No commit is announced at leisure | −0.22; −0.30 to −0.33 | −2 to −3% | No. It only bounds what a longer wait for those could gain. Followers of a quiet shard would never apply its last write |
| No follower is told of a commit at once | −0.17 | | No. [Reads beside a dead leader](quorum-reads.md) need it. It takes the place of a bare acknowledgement, so it costs less than a frame |
| A write and its reply as datagrams | At most −0.35, by arithmetic | | No. The network may not repeat a request, so a lost one would wait for the router, whose resends are rationed just when packets are lost |
| A read passed along its voters | −1.6, by arithmetic | | Not built. Its wait is the sum of three nodes' queues where it is now the longest, and the gateway could not tell which voter is late |

So eight packets need the last of these and one of the others. Each pays for packets with the tail or with copies, which come first.

## A second reading of the datagrams

This was a model-made review of [the first version](bare-acknowledgements.md). Both faults have a test that failed before.

| Question | Finding |
|---|---|
| A connection that is stuck while datagrams pass | **Fault.** Only frames on the connection started the check, and polls had been most of those. The node looked well, and a write on a broken path waited for its own resends. Now datagrams count while the connection owes an answer |
| Amplification | **Fault.** Whoever saw a poll on its way could send a copy first from a victim's address, and draw 1,200 bytes there for 60. Now only the port is taken from a datagram |
| Replay, forgery and nonces | None found. The key ends with the TLS session, the nonce has the direction and a count, and the count moves only after a datagram has opened |
| An answer to the wrong attempt | None found. Any answer with a read's number was made after that read began, and the tally counts a voter once |
| A lost datagram, or a gateway that pauses | The poll is repeated once by TCP, and the pair then stays there for a second or more. So a stall of over 200 ms adds at most one poll for each pair |

Left as they are: if a voter is asked twice for one read, its second answer can go as a datagram that nobody would ask for again, and its loss then costs a hedge.
And a path that takes an empty datagram but not one of 1,232 bytes loses such an answer up to once a second for each pair.
