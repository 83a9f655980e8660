# Where the time goes

## The question

On separate machines, how far is the main job from what those machines allow, and is the gap computing, sending, the disk, a tail of slow machines, or waiting?
One box cannot say. Its processes share one kernel, one disk and one host, so they are all fast or slow together, and a hop costs microseconds.

One cell on 16 boxes is the smallest fleet with real hops, separate disks and uneven hosts, so it comes first. The full fleet adds the worst of 256 hosts, and sixteen cells for each gateway.

**For the full fleet:** the cell had no error and no stall over 2 s at `9c9d7f31`. Does that hold with the worst of 256 hosts, and how much of the gap to the floor is then the hosts'?
