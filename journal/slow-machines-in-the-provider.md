# Making one machine slow from outside it

On separate machines, one node whose packets were 40 ms late held the whole cluster's p99 at 84 ms, and a disk that paused for 100 ms
held it at 103 ms. The provider could show neither. It had to learn to without root, on kernels without netem, and without the node's help,
since a fault that the node plays on itself misses whatever path its author forgot.

Only the chosen ways were built. The others were set aside by reasoning, not by measurement.

## Packets

| Way | Why not, or why |
|---|---|
| netem | Not in the kernel |
| nftables | Loses packets but cannot delay them, and is a program to install |
| vde-wirefilter on tap devices | Two programs to install, and it needs bridges, where our links are routed |
| **A TUN device in the zone's router, and a rule that sends one link's packets to it** | Set and lifted on a running link. Other links never leave the kernel. The same lane delays the links between zones |

Go's timers wake up to a millisecond late, which is the whole of a delay between zones, so a lane sleeps in `select`.
The first run of `slow-packets` gave a worst 10 s p99 of 120 ms against 22 when calm, on a box with a load of 50 on 32 cores.

## Disks

| Way | Why not, or why |
|---|---|
| cgroup `io.max`, `dm-delay`, `fsfreeze` | Root. The page cache hides reads from the first two, and the last holds only writes |
| FUSE | Every call of every kind goes through user space, calm or not |
| ptrace | Stops at every system call, so the network would be slow too |
| A flag of the node, as `--disk-read-delay` is | Fixed at the start, and the log's asynchronous writes pass by the file system's wrapper |
| **A seccomp filter that hands reads and syncs to the provider** | No privilege, and only those calls pay |

The filter must be there from the process's start and costs two context switches a call, so only machines that a scenario will slow have
one. Their calm is a little slower than their neighbours'.

`io_submit` is the awkward call. The node makes it from a thread that Go believes is running, so holding it would freeze the event loop, which no
real disk does. The provider answers `EAGAIN` instead, and the node then writes and syncs on a thread, where it can be held. So a slow disk
here exercises the blocking path of the log, and not a late completion of the asynchronous one.

## Counting a move

A move's CPU is what the run adds to the calm. The first version took the calm's mean. A run under heavy traffic on a busy box then reported
0 ms a move, because its calm had been dearer than its wave, and that would pass any limit. The calm's median is used now, and the limits on moves
are only in scenarios with almost no traffic. `move-small` then gave 18.8 ms a move, where counters inside the first release had given 21.
