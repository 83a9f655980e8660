# Where the CPU goes

The goal was four times etcd's throughput on the same cores, and a third of its CPU an operation at light load. Current
figures are in `docs/benchmarks.md`. This is how they came about. All runs have six nodes and a gateway on 16 cores of a
virtual AMD EPYC, TLS, 200,000 Zipf keys and 1 KiB values.

## Under load: the cost is for each entry and each frame

The first profile was flat. Each node's one thread was 85% busy at only 23,000 requests a second, in steps of about 28
requests. With 256 shards nearly every write was a Raft entry of its own. Sending frames took 12% of the CPU, all on that
thread, and reading rows from Pebble 10%.

Commit `4254072` made four changes together:

- a busy shard gathers one entry while the last commits, and a quiet one still proposes at once;
- an entry holds each row once, however often its writes changed it;
- leaders cache the rows that they read;
- frames of eight messages or more are encrypted and written by another goroutine.

Timed in turn with its parent, three runs each, in thousands of operations a second:

| Load | Before | After |
|---|---|---|
| 70% reads, 32 connections × 256 | 171, 154, 159 | 231, 191, 201 |
| 70% reads, 4,096 connections × 1 | 144, 153, 153 | 226, 201, 227 |
| Writes, 32 × 128 | 94, 111, 101 | 151, 131, 157 |
| Cores at 5,000 a second | 4.3, 4.4, 4.6 | 4.7, 4.6, 4.7 |

We did not separate the four. The last row is what they cost elsewhere: perhaps 5%, at the edge of the noise.

## At light load: the cost is waking up

At 5,000 a second an operation takes about 0.9 ms of CPU, and two thirds of the nodes' share is in the kernel. Switching
tasks and waking other processors are 40% by themselves, Go's monitor thread 15%, and sending 19%. All that a node decides is
under 15%. An operation wakes about twelve threads across the cluster, and on this virtual machine each costs some 50 µs.

Letting the goroutine that brings a frame take the node's step itself (`internal/stepper`) removed one wake-up a frame. We
expected that to halve the figure. No run showed a gain above the noise of a busy box.

## Not built

| Design | Expected | Why not |
|---|---|---|
| Send an entry to two followers, and to the others in batches | Two fifths less work a write | A write then waits for the slowest of three disks, not the third of five, and p99 matters more |
| Asynchronous direct I/O for the log, completing through the poller | A third of a node's CPU at light load | Linux only, and outside the file interface that the crash tests use. The best next step |
| Several threads a node, each with a share of the shards | Would use the four or five cores that stay idle at peak | Smaller batches, and a spot machine has two cores |
| Leases for reads | No round to the followers | A paused machine cannot trust its clock |
