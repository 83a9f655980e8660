# What filled the network of a large fleet

## The problem

The first two runs of 2,060 nodes, on 128 boxes, never reached their traffic. Each box moved about 27,000 packets a second
and no more, planners kept changing, and 2% of the data loaded. Nothing said which messages those were.

A cell is independent of the others, so one cell with all 256 gateways is a sixteenth of the fleet in every respect but the
founding. We ran that on 16 boxes of 4 cores, with a build that counted messages by kind. Figures are a second, for the average box.

| While loading | Before | After |
|---|---|---|
| Requests | 983 | 1,683 |
| Second attempts | 852 | under 20 |
| Pings | 13,784 | 624 |
| Frames | 38,889 | 18,295 |

| First 5 s of a wave, at 12,000 operations a second | Before | After |
|---|---|---|
| Pings | 6,321 | 811 |
| Alarms (`Suspect`) | 485 | 58 |
| Map, from the one planner | 56 MB | 10 MB, then 1.5 MB |
| Machine records between nodes | 307 KB | 26 KB |
| Client errors in the whole run | some | none |

The runs differ in data and links too, so the tables show orders of magnitude.

## Wrong guesses

We suspected TLS handshakes for 500,000 connections, their keep-alives, the first contact of every pair of nodes, and the
probes. An idle box sent 400 packets a second, and 3,300 when keep-alives fell due. The founding was over in ten seconds.

## False alarms

Six in ten pings came from gateways. One that gave up on a node pinged its whole pool, 13 to 31 machines, and asked a second
voter to check. That voter told 128 nodes, and each pinged the accused every 25 ms. Both the number of alarms and the cost of
each grow with the cell, which is why 40 nodes never showed it.

| Option | Why not, or why |
|---|---|
| A longer fixed timeout in the gateway | Every real death would stall for that much longer |
| Stop probing the pool | Each machine of a dead pool would stall one request for 234 ms, and second attempts would stay |
| **Stretch the gateway's patience after two nodes prove it wrong within a second** | A cluster that is well keeps its 80 ms. The pool is probed only then |
| Stretch a node's patience on the cell's false alarms | One machine that cannot hear accuses all others, and would delay its own detection tenfold |
| **Give the cell a budget of false alarms, past which only verdicts are broadcast** | Every node hears every alarm, so all keep the same account. It costs a real death 100 ms more |

A third loop showed once frames were half a second late. The agreed time then trails, so a doomed machine's deadline seemed
to move, and each told its cell again: 1,940 messages a second on a box. A deadline must now be off for a second.

## The map

A planner sends every change to every gateway. A route took 62 bytes, most of them node ids. Any change to any machine, or to any
cell's row in the atlas, sent the whole cell and the atlas again, 28 KB. One slow cell made a gateway ask all 16 for that.

| Option | Effect |
|---|---|
| Relay the map through other nodes | 256 gateways over 128 nodes saves half, for a second copy of the log of routes |
| Compress each reply | The planner's thread would do it once for each gateway |
| **Spell each id once in a page** | Under 12 bytes a route |
| **Send the records that changed since a digest that the table once had** | One record for one notice. Pings between nodes use it too |

A new planner still sends everything, so gateways that have a map space its pages by 200 ms. A query is repeated after 100 ms,
doubling to 3.2 s: each repeat costs the planner a page, and at a fixed 100 ms gateways buried a planner that was already slow.

## Afterwards

The whole fleet then loaded in a minute and went through its wave: see [scale](release-0.7/scale.md). One cell had predicted a worst p99 of 20 ms, and
sixteen gave 52. A cell is not all that we took it for: among 256 boxes some are much slower, and every gateway hears all sixteen planners at once.

## The load itself

Each box kept 2,048 writes in flight whatever their latency, which only filled queues. A batch that takes over 200 ms is now halved.
