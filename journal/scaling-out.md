# Why 24 boxes are not four times 6

## The problem

Four times the boxes had given 1.3 times the throughput, with 512 requests in flight on each. The target is 3.2 times.

## A wrong guess

We took that for the peak. It was not: throughput went on rising with the requests in flight, to 64 times as many, because frames and
syncs batch whatever is waiting. No box's processors were ever more than 85% busy. The larger fleet only needs more in flight
to fill its frames, since each node has 23 peers instead of five.

## Options

Operations a second for each box of 4 cores, with values of 1 KiB, and the mean of the boxes' p99 in ms. One run of 5 s each.

| In flight on a box | 512 | 2,048 | 8,192 | 32,768 |
|---|--:|--:|--:|--:|
| 6 boxes | 27,700 (69) | 60,000 (195) | 84,700 (289) | 89,200 (704) |
| 24 boxes | 15,900 (81) | 30,200 (155) | 56,700 (375) | 56,000 (1,027) |
| 24 boxes in four cells | 21,500 (46) | 38,500 (116) | 71,100 (212) | 61,300 (901) |
| 24 boxes, 2 ms between a connection's writes (3 ms in the last two) | 17,800 (66) | 34,000 (160) | 61,500 (284) | 64,500 (864) |
| The same with 6 ms | 18,300 (48) | 43,800 (97) | | |
| 6 boxes, 2 ms between writes | 36,100 (24) | 69,700 (95) | | |

The tunnels took about half a core on each box, against one for the node. Spacing the writes, by a sleep in the transport's writer, cut
the packets by a third and more, and gained 10 to 45%. But it gained as much on 6 boxes, so the ratio stayed. It also adds up to that
much to each of a write's four hops.

## The choice

Nothing changed. The main job is a node at 300 operations a second, judged by its p99, and there spacing only costs. To apply it
only under load would need a signal that tells a network short of packets from one that is not; we did not build one.
Cells already bound a node's peers, so the loss stops growing at a cell's size, and a small fleet that wants throughput can use small cells.
