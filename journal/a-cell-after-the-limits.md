# One cell, after the bugs at the limits

## The question

The bugs at the limits were traced on one machine, whose processes were stopped by a script. Do their fixes hold with 256 gateways, real hops, real disks and hosts that withhold time by themselves?
One machine cannot say, since all its processes are slow at the same moment, and it cannot carry a cell's 37,500 operations a second.

A cell on 16 boxes of 8 cores is the smallest that has the full fleet's load on each node and gateway. It plays a wave with notice, a silent loss and twice the rate, in turn with release 0.10.
The fixes hold if the first two have no error, no refusal, no stall over 2 s and five voters for each shard at the end, and if the third slows down or refuses, but does not fail.
