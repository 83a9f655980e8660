# A bulk load on thin links blinded the planner (lessened)

**Found by** a model tester, on real processes (`test/faults/limits/bulk_load_collapses.py`), who saw it even in that check's gentle control.

**How it showed.** The status had up to three of 25 nodes silent, and up to 736 of 2,400 shards unavailable, though those served.

**Cause.** The planner runs on an anchor, which is sent every write. That was more than its link carried, from 24 machines at once. TCP keeps several packets of each connection in flight, which together overflowed the link's queue.
Connections then stood still until they resent, some were closed as stuck, and reports and answers to pings waited in them.

**Fix.** A connection from a spot machine to an anchor that loses a tenth of its packets, with long round trips, keeps its large messages to a window of its own (`transport/share.go`). That follows the delay, and can be under one packet for each round trip.
A notice or two missing machines lift it, since rescues and writes may then wait for anchors.

These are runs of the control. Each pair is the most silent nodes and the most unavailable shards in any status. Some 500 writes are confirmed in each.

| The window | Runs | Failed writes |
|---|---|--:|
| None | 3, 659; 1, 347; 3, 463; 1, 736 | 3 to 10 |
| On every connection, after any loss | 0, 0; 2, 316; 0, 0; 0, 0; 0, 0 | 0 to **50** |
| Only under a backlog that has lasted a second | 1, 407; 0, 575; 1, 169; 1, 258 | 0 to 7 |
| Only to anchors | 1, 107; 0, 0; 0, 13; 1, 154 | 0 to 3 |
| And it shrinks with delay too | 0, 20; 0, 0; 0, 0; 0, 0 | 0 to 2 |
| **That, but only after heavy loss** | 2, 373; 0, 0; 1, 174; 0, 0 | 0 to 3 |

The row before the last looked best, but took a late host for a full link. On unlimited links that stood still for 30% of the time, the anchor's intake fell to 3 MB a second, where it has 8 to 14 with no window or with the last row's.
A floor of a quarter of TCP's own window did nothing, since the kernel's congestion control claimed 200 kB on a path that carried 4.

In the full load, with gateways that count bytes, two runs had no silent node and no unavailable shard. Two without the window had 0, 247 and 1, 395.

**Cost.** The anchor's link is only about four fifths used. It had caught up 35 s after that load, against 19, with a quarter more writes confirmed.

**What is left.** A node can still be silent for a moment, as in the seconds before its window begins. Messages of under 32 KiB have no window. None of this has run in a large fleet.

**Tests.** `TestManySendersKeepAFullLinksQueueFromOverflowing` and `TestNeitherALateHostNorALossyPathGetsAWindow`.
