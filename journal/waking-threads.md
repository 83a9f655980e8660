# One processor until more are needed

## The problem

At 5,000 operations a second, six nodes and a gateway spent about 1.1 ms of CPU on each, three quarters of etcd's figure where the
goal was a third. All that a node decides was under a tenth of it. The kernel counted 21 task switches an operation, where the
messages and syncs need about 10. A spot fleet lives in this regime: a node of the full fleet serves 300 requests a second.

`perf` named two sources, both in Go's scheduler:

- **Every event wakes two threads.** The one that returns from the poller wakes another to look for more work, which finds none. So
  does each hand-off between goroutines.
- **Every blocking call wakes the monitor thread,** which then polls every 20 µs until the process is idle again. A write to the log was
  two such calls and two hand-offs. A write cost 1,670 µs across the cluster, and a read 340.

## Options

One run of 4 s each, on one 32-core virtual machine. Cores are for all of spotkv's processes. etcd used 6.8 there.

| Design | Cores | Task switches a second | p99, ms | Longest, ms |
|---|--:|--:|--:|--:|
| As it was | 3.70 | 106,000 | 1.26 | 46 |
| Nodes on one processor, blocking on the log | 2.85 | 80,000 | 1.78 | 13 |
| The kernel writes and syncs the log in the background (`013f613`) | 2.98 | 70,000 | 1.06 | 10 |
| Both | 2.02 | 42,000 | 0.94 | 83 |
| Both, and the gateway too, with more processors on demand (`c1c4177`) | 1.49 | 32,000 | 0.78 | 8 |

A fixed single processor is not enough: a checkpoint then shares it with the requests, hence the 83 ms, and the peak needs two or three.
So `internal/driver/threads` switches between one and all, going by the process's CPU time, and storage announces its long jobs first.

| Not built | Why not |
|---|---|
| Our own `epoll` loop on one thread | The same saving, but every socket leaves Go's poller, TLS must be driven without blocking, and the gateway's sessions would be rewritten. Other systems would need the old path as well |
| `io_uring` for the log | It never blocks, but container runtimes turn it off by default |
| Send an entry to two followers, and to the others later | Two fifths less work a write, which then waits for the slowest of three disks and not the third of five. The p99 in a wave matters more |

## Timers

An idle node of 500 replicas still woke 142 times a second. `strace` showed that the monitor thread made two thirds of those. It wakes for each of Go's
timers and for each ordinary system call, and then polls. The poller's timeout is in whole milliseconds, so each timer also woke the node twice. And
the loop left its timer alone when the time was put off, so the 25 ms of a ping that had long been answered still rang.

Three clusters of six nodes ran side by side, with disks in memory, on an overloaded machine: one run of 8 s each. Figures are a second, for a node.

| Design | Idle: wake-ups | CPU, ms | At 300 operations: wake-ups | CPU, ms |
|---|--:|--:|--:|--:|
| As it was | 142 | 7.0 | 2,213 | 164 |
| Always move the timer; align the metrics with the node's tick; read the raw clock without telling the scheduler | 128 | 6.8 | 2,260 | 169 |
| **And a `timerfd` in Go's poller** | 81 | 5.7 | 1,709 | 157 |

We expected the needless timers to be the cost, and they were not: Go's way of serving any timer was. What is left when idle is mostly the poll of
the metadata service, on Go's timers. Without a cloud a node went from 92 to 24 wake-ups, and from 5.1 to 2.5 ms, still five times the floor of 0.5.
The price is that the monitor thread sleeps longer, and so is later to preempt a goroutine that makes no system call.

## What it costs

- Part of the saving moves into the kernel's own threads, which finish each sync and are charged to no process. `first-release-figures.md`
  therefore also gives the whole machine's figure.
- The crash tests run on a file system in memory, and so through the blocking calls, which remain for any write that the kernel
  declines. That the other path syncs was checked on the device: 5,000 appends made 5,041 flushes.
- A garbage collection on one processor lasts 27 ms where it took 8 on five. It shares that processor with requests, about once in 12 s.

## Wrong guesses

- **That stepping on the goroutine that brings a frame would halve the cost** (`internal/stepper`). It removed one hand-off and showed no
  gain, since the second thread was woken anyway. It was measured once more before `cf25c2e` removed it: four alternating runs of 4 s at 5,000
  operations a second, on a machine busy with other work. It took 2.35 to 3.32 cores (mean 2.91) with a p99 of 6 to 15 ms, and a plain loop
  2.52 to 3.53 (mean 2.90) with 6 to 14 ms. The noise could hide a tenth, which would not pay for letting a socket's reader run the whole node.
- **That one threshold would do for both directions.** On a slower host the gateway needed 0.48 of a core on one processor and 0.9 on
  many, so it never came back below 0.8. It now tries one processor below 1.4, and waits twice as long after each try that fails.
  That took the cluster there from 3.1 cores to 2.7, in six runs each.
- **That slow compactions, by keeping nodes on many processors, explained the rest of that host's figure.** Not announcing them changed nothing.
