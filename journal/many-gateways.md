# A thousand gateways, and a status that is right

All figures are from one 32-core virtual machine that other work kept overloaded. None of this has run on the full fleet.

## Memory for each connection

With 1,000 reading gateways a node held 28 KB for each, a third of it stack. But Go's TLS keeps a buffer for the largest record that it has read.
After one large frame each way, an end held 57 KB of heap: 57 MB of a node, and 117 MB of a gateway to 2,060 nodes.

| Option | Why not, or why |
|---|---|
| Close idle connections | A gateway sends each node a request a second, so none is idle, and a handshake is 1 ms |
| Records of 4 KiB alone | The receiver would make a system call for each |
| **Records of 4 KiB, and a 64 KiB buffer that is borrowed while bytes stream in** | 18 KB. A frame of 30 KB takes one more `read`; its CPU was the same within a noise of 20% |

A node's resident memory with 1,000 writers was 243 MiB before and 245 after, since Go's collector uses what the limit leaves. The gain is in live data only.

## The planner's map

Polls cost a planner a tenth of a core for 1,000 gateways, nearly all in system calls. The danger was the routes. A new planner sends all 12,500 to each
gateway. At 250 ns a route, and a page every 200 ms, that is 3 s of its one thread and 150 MB, asked for within 1.4 s, while it should be planning.

| Option | Why not, or why |
|---|---|
| Poll less often always | Reads ask the voters in the route, so a stale one costs a second try. Small clusters would pay for nothing |
| Encode each page once | Cursors differ, unless changes are held back into editions |
| **List a route's voters once, not for each page** | 110 ns a route |
| **The planner books each gateway's next turn** | Bounds processor and link together without counting gateways. It replaced the fixed gap between pages |

## The status

The full fleet showed 17,000 serving shards as unavailable, which is more than a cell. The run kept no reasons, so we read the code for every way.

| Way | Remedy |
|---|---|
| A new planner answered before it had reports: 36 of 300 shards in the simulation | It holds the answer, for at most 600 ms, while a machine that answers pings has no current report |
| A planner that was held up answered before it read the reports that came in the same step | It answers at the end of the step, and all who asked from one pass |
| Reports were believed for 1.5 s however slow the cell was | What the patience has stretched by is added. Multiplying would have made it 30 s |
| 250 ms between two leaders, of which the new one may wait 100 before it reports; none if a full report was how the old one resigned | 1 s, either way |

A cell whose planner does not answer at all still counts as unavailable.

## A stuck connection

One whose packets were lost was closed after 2 s. A shorter `TCP_USER_TIMEOUT` would also close those to a paused peer and on a full link, and bring
handshakes just when there is no room for them. So the sender dials a second connection when the kernel's retransmission has timed out, and switches
only if that gets through while the first is still stuck. With one flow dropped by a socket filter, frames pass again after 240 ms.
