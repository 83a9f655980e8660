# Routes from replies, and fewer dials

On a cell of 125 nodes and 256 gateways, a pool's silent loss drew 400,000 to 690,000 routes a second from the planner's thread for 8 s, and 1,000 to 7,000 dials a second
to the dead for as long as the run lasted. The first two seconds of traffic were the worst, which we put down to each gateway dialling every node.

In three later runs on that cell, with these changes among others, routes peaked at 149,000 to 270,000 a second, and were about 60,000 within 6 s. Dials peaked at 1,600 to 1,900 a second, and were about 1,000 after 8 s.
Gateways had also begun to ping the dead less often. The first second of traffic was still rough, though it had only 7 to 149 dials, so handshakes were not its main cause there.

## Routes

A wave changes all 12,500 routes, and each gateway fetched them all. But a gateway there sends 150 operations a second, so in those 8 s it uses under a tenth of them.

| Option | Verdict |
|---|---|
| Only `Moved`, from a node that dropped its replica | Not enough: a dead node refuses nothing, and its shards' other voters answer as usual |
| **A request names its epoch, and any reply may carry a later route** | Chosen. It costs a request up to 3 bytes. An epoch also rises when a standby is added, which sends some routes needlessly |
| No pages at all | No. A cold shard can lose every voter that a gateway knows, and each first write after a wave would take a detour for ever |
| Each node gives a new gateway the shards that it leads | It spares the planner at a mass restart. But gateways that start with their cluster find no leaders, so fast pages were needed anyway |
| **Two timetables for pages, with no cap of 2 s on the wait** | Chosen. The cap was what made the cost grow with the gateways |
| News of machines in the same turns | No: a notice cannot wait a minute. It now comes from any node. A gateway keeps to one for eight queries, since another may not know its digest and would send the whole table |

A wrong guess: that a shard with no leader should hurry the map at every try. Those queries used up the cell's budget of reactions, so that machines which had
returned were not pinged, and `TestVotersThatAreBackAreAskedBeforeACallFails` failed. A shard now hurries it once.

Following a split was left out. A router could send a call to the shard whose range holds its tag, but `SCAN`, `DBSIZE` and `FLUSHALL` would miss the new shard.
So gateways must be upgraded before a split in any case, and the formats only leave room.

## Connecting ahead

`detsim -storm restart` restarts 64 gateways at once on a busy cell of 53 nodes. Their clients wait until they are ready.

| Gateways | Seeds | Longest stall, s | False verdicts |
|---|--:|--:|--:|
| Dial with their first requests | 3 | 1.9–2.1 | 1,646–1,834 |
| Ping one machine at a time, 10 ms after the last answer | 1 | 2.04 | 75 |
| **One at a time, with no pause** | 3 | 1.4–1.9 | 46–57 |

The pause only lengthened the clients' wait. Without it a cell still has no more than one handshake to make for each gateway.
The nodes of a cell already connected ahead, since each probes a machine when it first hears of it.

## Dials

| Option | Verdict |
|---|---|
| A fixed longest pause for each address | It is too long for one machine that was cut off, or too short for 500 that are dead |
| One queue of redials for a process | A live machine that lost one SYN would wait behind all the dead |
| **Half the outage, up to half a second for each peer that is out** | Chosen. `TestDeadMachinesSoonCostFewDials` counts 1,290 dials in ten minutes for 31 dead, where one every 0.95 s each makes 19,600 |
| No second connection beside a stuck one | One flow on a broken path would then cost 2 s. It is kept for a connection that is stuck alone, and tried once |
| Close a stuck connection later than after 2 s | No. TCP's own pauses would outlast a healed partition, and the frames that wait are stale by then |

A node read the kernel's loss counts of up to 128 connections every 100 ms. It now reads 32. The kernel keeps the rest for a later turn, so a large cell hears of a loss later, and misses none.

## A restart of every gateway, just after a pool's loss

On 16 boxes, one run each, with 256 gateways restarted 3 s after 31 of 130 nodes had vanished.

| Change | Serving again after, s | Longest stall, s | Errors |
|---|--:|--:|--:|
| None | 5 | 9.6 | 4 |
| First routes at 2.5 million a second, not one million | 5 | 12.8 | 4,688 |
| That, and the cell's silent machines are pinged last, and pings hold clients up for 4 s at most | 3 | 5.5 | 0 |

The wrong guess was the routes, whose arithmetic fitted. The 31 dead cost 100 ms each, and on one slow host the live ones did too, so that its clients timed out.
