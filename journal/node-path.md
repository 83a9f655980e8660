# A node's share of a request

## The problem

In a full cell a node holds 500 replicas and serves 300 operations a second. It used 900 µs and wrote 9 KB for each, on machines that were
72% busy, so it had little left for a wave. A write made 430 allocations. Nodes also logged steps of 100 to 600 ms.

## The roofline

At this load nothing batches, every message finds its receiver asleep, and every replica is out of the processor's cache. So the limit is set by wake-ups.

| On a virtual machine, µs of CPU | Quiet host | Busy host |
|---|--:|--:|
| A TCP message to a receiver that is awake | 4.3 | 7 |
| To one that sleeps, both sides | 25–34 | 62–87 |
| A synced write of 4 KiB | 30 | 70–100 |
| A TLS record of 1,100 bytes | 0.7 | 1.6 |

From these a read costs 140 to 180 µs over all its machines, and a write 250 to 270. A *floor*, which is a program with spotkv's messages, syncs
and encryption and nothing else, measured 176–188 and 351–455. At `19472a2` spotkv took 2.2 times the floor's CPU at this load, and 4 to 5 times at the peak.

The disk's least is six copies of each write, twice: in the log and in a table. At 30% writes of 1 KiB that is 4 KB an operation. Each sync also pads
its last block and repeats its first, which is 4 KiB more. A young node writes its log a third time, as zeros.

## Each change by itself

Each build ran beside the one before it at the same moment, on a 32-core host that was overloaded, with a real disk. So trust the differences, and those
under 3% not even so. A cell was 12 nodes of 500 replicas, at 300 operations a second each with 70% reads. The script is `bench/pairs` at `5343109`.

| Change | Runs | Nodes' CPU | Other, for an operation |
|---|--:|--:|---|
| Write the mark by a raw system call (`450c973`) | 2 | −8%, −10% | Task switches 7.1 to 5.0, since Go's monitor thread stays asleep |
| Followers' routine without the Raft library (`e1abd84`) | 2 | −3%, −3% | Allocations 173 to 100 |
| Entries at leisure share a sync (`6775d8d`) | 3 | −5%, 0%, +5% | Nothing: with 11 peers they arrive beside prompt ones anyway |
| The same with 36 nodes, at 133 a second each | 1 | −2% | Syncs 1.13 to 0.98, and bytes to disk 9,424 to 8,734 |
| One step for all the frames of a wake-up (`c6d005f`) | 2 | −3%, −4% | |
| Keep tokens, the last term and the sum of sizes at hand; reuse the log's lists (`6fbf6bb`) | 2 | −2%, −2% | Five allocations fewer |

`bench/yardstick` gave these for six nodes with disks in memory, in one run. There the log's blocking writes wake the monitor thread anyway, so the mark gains nothing.

| Nodes' µs; allocations | Before | With the first two | With all, and the checkpoints' changes |
|---|--:|--:|--:|
| A read, at 300 a node | 283; 30 | 294; 38 | 277; 28 |
| A write there | 936; 454 | 924; 245 | 800; 209 |
| The peak of writes | 317; 297 | 272; 150 | 232; 131 |
| The pipelined peak | 130; 177 | 114; 100 | 104; 97 |

An earlier round of trials found no gain in a profile-guided build, `GOGC`, huge pages or one read a frame. We left out its prefetching of replicas, which was within the noise.

## The peaks, old against new

The two commits ran in turn, three times, on a virtual machine of 32 cores (AMD EPYC) that ran nothing else. The command was `bench/compare --only spotkv --quick --measures light,mixed,unpipelined,writes`.
`6715e9e` had `--unordered`, which is how `19472a2` always behaves. Its ordered peak is from `--measures mixed` on a fresh cluster. Peaks are in thousands a second, in the order of the runs. No request failed.

| Measure | `19472a2` | `6715e9e` | New median over old |
|---|--:|--:|--:|
| Peak at 70% reads, unpipelined | 120, 152, 136 | 168, 185, 172 | 1.26 |
| Peak of writes, pipelined and unordered | 86, 101, 85 | 105, 127, 108 | 1.25 |
| Peak at 70% reads, pipelined and unordered | 134, 188, 180 | 199, 204, 189 | 1.10 |
| The same, ordered | | 67, 65, 70 | |
| p99 at 5,000 a second, ms | 7.23, 4.06, 3.90 | 3.01, 2.94, 3.20 | 0.74 |
| CPU an operation there, gateway included, µs | 926, 730, 764 | 615, 614, 634 | 0.81 |

This compares everything between the two commits, not only the changes above. No two ranges overlap, but the pipelined ones nearly touch. The host had other tenants: in the old commit's
third run the processors waited 16 s in all for the host's, against 1 to 3 s in the others. [On another machine](one-redis.md) `19472a2` had a pipelined peak of 191 to 227, so a gain in that row is not shown.

The ordered peak is near an edge. Pipelines of 32 miss the limit of 50 ms, and those of 64 met it with a p99 of 38 to 49.7 ms. The search ends after two misses, so a slightly slower run
would report about 25,000. That may be why `b1967a2` measured 21,000 to 23,000, and we do not count the difference as a gain.

## A system call that stopped the node

The log is written by `io_submit` with `RWF_DSYNC`, as a raw call of which Go's scheduler knows nothing. We took it never to block. A trace of where
threads sleep showed it waiting for the disk's flush. If the blocks are written before the call has let go of the request, Linux finishes that
request in the call, sync and all. On one processor the whole node then stands still, and on several any stop of the world does.

| Design | Calls that waited for the disk | CPU an operation |
|---|--:|--:|
| As it was | 240 of 73,782, up to 11 ms | |
| The sync as a second request (`9a60835`) | 0 of 65,616 | 17% more, for its second wake-up |
| **Offer three requests, of which Linux refuses the second (`1d88269`)** | 0 of 74,553 | The same, within 1% |

With more than two requests the call holds back all blocks until it ends. These were pairs at the same moment on an overloaded host, one run each.
No test pins it, since the race is the kernel's. The call can still wait for a file system's journal, to note the file's time.

## Asking less of the Raft library

The library made two thirds of a write's allocations, and five of its six nodes only follow. A follower's node holds nothing that its replica does not, so the
follower now drops it while appends fit, and makes it again as a restart would. The lockstep test found one difference at once: a new
node reports changes from having no leader, so forgetting the leader went unseen. Making one again takes 151 allocations and about 20 µs.

| For the leader | Why not |
|---|---|
| Withhold the last entry's term, so that a commit makes no empty appends (`6466ec8`) | 108 allocations an entry for 133. The commit rule would rest on the order in which the library asks for terms |
| Drop the leader's node too | Only a forged election makes one again, with forged entries down to what the leader's own disk has. Not built |
| Replace the library | What is left of it is 4% of a node's CPU at light load and 11% at the peak of writes, plus its garbage. The bar was a fifth |
| Drain once a step | A drain with nothing to do no longer calls the library, and a busy shard has one entry in flight, so one commit a step. Handlers would lose the rule that they see a drained replica. Not built |

So the target of 40 allocations for a write is missed: the leader's library alone makes 133 for an entry.

## The tail

A checkpoint encoded every changed replica in one step, and trimmed every log in another. Now it takes four replicas a step, or more if the log is growing fast.
A replica may thus be ahead of its part when the log is cut, and those entries are logged again. We could instead have cut first and encoded afterwards, or
encoded on a worker. The first needs a second call to the disk, and the second a copy of every ledger in one step.

A node also starts each checkpoint up to a quarter early, at random, and tables yield after every 64 KiB. With that, the planted bug of a leader that overlooks deleted
collections outlasted its 1,000 seeds, and has a story instead.

| One processor a node: writes' p99.9, ms | Disks in memory | A real disk, three runs |
|---|--:|--:|
| Before | 53 | 69, 74, 164 |
| Drafted, staggered, and `Gosched` for each shard (`c82b049`) | 29 | 62, 65, 73 |
| And yielding to the poller (`44962f2`) | 31 | 65, 61, 71 |

Those are six nodes at 2,400 a second, on the overloaded host, which hides anything of a few milliseconds. The last change shows only in its test. In the middle row's first
run on the disk one node's process was gone, and its log was not kept. That did not recur in 18 more starts. So the aim of holding no request for over
1 ms is not shown. What we know still exceeds it: founding or starting 500 replicas is one step of 30 to 80 ms of CPU, the manifest's edit is encoded
without a yield, and trimming every log when memory is short is one step. A collection marks for about 25 ms of CPU, beside the requests.

## Wrong guesses

- **That `Gosched` lets requests in.** Go looks for packets only when nothing can run, or every 10 ms. So on one processor the first version yielded to
  nobody. Long work now waits for a byte that it sends itself through a pipe.
- **That hand-offs to the log's writer matter.** On one processor the whole writer is 1.2% of a node beyond its system calls, so the loop does not submit writes itself.
- **That the seeds would cover a draft.** Sixty of them passed with the later entries left out of the carry. It has a test of its own.

## What the rest is spent on

From a profile of 18 nodes at this load, taken before the last two changes of the first table. The kernel's workers for the syncs are not in it.

| Share of a node | |
|--:|---|
| 19% | Sending frames, nearly all in the kernel |
| 19% | Going to sleep and waking, in Go's poller and the kernel |
| 8% | Writing the log |
| 6% | Allocation, wherever it is called from |
| 4% | The leader's Raft library |
| 3% | Evaluating commands |

Most of the remainder is reading and decrypting frames. Padding the log to 512 bytes would save about a third of the bytes written. It was not tried, since many
disks that accept such writes read and rewrite 4 KiB for each.
