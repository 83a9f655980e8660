# The simulated provider's network

## The problem

Evacuation is a race against bandwidth, so a simulation without link limits proves nothing: on loopback one connection
empties a 250 MB node in under a second. And a reclaimed machine goes silent, while a killed process on loopback resets every
connection, which tells its peers of the death for free. The provider therefore has to limit each node's link both ways, limit
the links between zones, and drop packets, all from outside the node. It has to do so without root, without `ip`, `tc` or `nft`,
for several clusters at once, and with the gateway still reachable from the host.

## Options

Only the chosen one was built. The others were set aside on reasoning, so they have no numbers.

| Option | Why not |
|---|---|
| A proxy in front of each node | Two more system calls and a wake-up on every message, paid from the processors under test. A proxy also acknowledges bytes that the far end never gets, so TCP in the node would not see a cut |
| One bridge, with nftables for cuts | The first guess. A limit between zones then needs `htb` classes and filters on a device that all their traffic shares. Every pair of hosts takes an entry in the neighbour table, which all namespaces share and which by default fits about 32 hosts; raising that needs root |
| **A router for each zone** | Chosen |

## What was built

Each host is a namespace with one veth link to its zone's router, and routers have a link to each other. Everything asked for
then falls out of plain routing:

- A limit of any kind is a `tbf` queue on one end of one link, and a byte counter is that link's own.
- A cut is a routing rule that sends some senders to a table in which some receivers are blackholes. One call covers one-way cuts,
  whole cuts and partitions, and they can overlap. A blackhole sends no ICMP error. Reverse-path filtering must be off, or a
  one-way cut works both ways.
- Every link has one permanent neighbour, so there is no ARP and nothing to tune.

Measured on a 32-core virtual machine that was doing other work, in a user namespace, one run each:

| | |
|---|---|
| Round trip of 100 bytes, median: loopback, same zone, across zones | 12.5, 16.8, 18.9 µs |
| One unlimited connection across zones | 1,280 MB/s |
| Payload through a 50 Mbit/s limit, one sender and four | 100.4% (the burst is included) and 99.1% of the limit |
| The same at 1 Gbit/s | 99.3% and 99.1% |
| A small request behind four unpaced senders, median: at 50 Mbit/s, at 1 Gbit/s | 65 ms, 6.5 ms |
| Adding 256 hosts | 0.5 s |
| Reading all their counters | 6 ms |
| Cutting one direction of a host | 0.6 ms |
| Deleting its link | 43 ms |

Deleting the link would be the simplest way to reclaim a machine, but at 43 ms each a pool would not go at one instant. So a
reclamation cuts first, kills, and deletes the link last.

## What scaling down does not keep

Scenarios run links at a twentieth of full size, but packets are as large as ever. A 64 KiB chunk holds a 50 Mbit/s link for
10 ms, against 0.5 ms at 1 Gbit/s, and the table shows a tenfold longer wait behind unpaced copies. Latency targets are therefore
harder to meet in the simulator than at full size. The bucket's burst is 140 KiB so that the kernel's largest packets pass
whole; a sender that stays under the rate, in pieces smaller than that, never queues.

## Reaching in from the host

A Go program cannot keep only some of its connections in a namespace, since any goroutine may dial on any thread. A stray dial
to a simulated 10.x address would then leave by the host's real network. So the provider is a child process that starts in a
namespace of its own, with no route out, and it alone talks to nodes. The other `sim` commands ask it over a unix socket.

The gateway must listen on the host's loopback, and without root nothing can link a namespace to the host. But a socket stays in
the namespace where it was made: the parent opens the port, and the gateway inherits it. Clients reach it with no proxy. Since the
provider keeps that socket, a dead gateway's port would go on accepting connections; shutting the socket down and listening on it
again at restart gives the refusals that a real crash does.
