# Bounding one large command

## The problem

Removing 300,000 members of a sorted set was within the limits, yet three tries in a row got `UNKNOWN`, removed nothing, and left 3 of 16 shards
healthy for a moment. Asking for a million took a node of 256 MiB to 453, and got `UNKNOWN` too.

The only limits were on rows touched and bytes written. A deletion is about 32 bytes, so 24 MiB allowed 750,000 of them, and neither limit knew what
those cost. Measured in the evaluator alone, on collections of 1.2 million members:

| Command | Processor time | Allocated | Still held at its end |
|---|--:|--:|--:|
| `ZREMRANGEBYRANK` of 300,000 | 0.5 s | 284 MiB | 72 MiB |
| The same of 1,150,000, refused | 5.0 s | 769 MiB | 122 MiB |
| `COPY` of a set, refused | 1.1 s | 839 MiB | 129 MiB |
| `DEL` of 3,000 sets of 250, refused | 0.8 s | 672 MiB | 116 MiB |

Several loops never looked at the limits, so a refusal came after all the work, and then undid it row by row. The same loops ran to their end on the
event loop: `ZREM` of 50,000 allocated 66 MiB there before it was passed to a worker. And the leader's loop put a worker's rows, one at a time and in
hash order, into a second tree.

## Options

| Option | Verdict |
|---|---|
| Apply a large entry in slices, over many steps of the loop | Not built. It would lift the limit on rows, but reads, checkpoints and snapshots would all have to know of a half-applied entry, and the memory stays |
| A kind of row that deletes a range | Not built. A sorted set's names are in hash order, so a range of scores is no range of rows |
| Write a tree's changed nodes out early, to free them | Not built. A node that is changed again is written twice, which meets the limit on bytes at about the same size |
| **Limit the rows written and the memory held, and check in every loop** | Chosen |
| **Write what stays, and leave the rest to the sweep** | Chosen, for removals by range that leave the smaller part. `LTRIM` did this already |

The limit on rows is 150,000, so that every command of 65,536 words still fits. That on memory is 64 MiB, as for a script. It is an estimate: each place that
gathers members or nodes adds to one counter. The leader now adopts the worker's tree of changes, and undoes a refused write by dropping it.

The price is that some commands which the evaluator used to accept are refused: a `COPY` of 320,000 members, and a `ZADD` of 32,000 members scattered over
a set of 900,000, which loads too many leaves. One of 12,000 passes.

## What the first try missed

On a real cluster `SPOP` of 140,000 still ran past the gateway's hold. A draw starts a scan for every eight members or so, and starting a scan counted as no
work. It now counts as 16 rows. Reading that code also showed that the leader compared each row written meanwhile with each of those scans, on its loop. They are now sorted first.

## Result

Forty commands at and past the limits, one at a time, on six nodes of `--memory-mb 256` with four shards, with collections of up to 1.2 million members.
The 32 cores were shared, at a load average of about 50. One run:

| | |
|---|--:|
| Commands without an answer or a limit's error | 0 |
| Longest command, with the client's parsing | 2.5 s |
| Longest write to another key | 0.33 s |
| Largest node | 260 MiB |

The removal of 300,000 members takes 0.1 s.

The 2.5 s was an `SDIFF` that looked up half a million rows on disk before it met the limit. That is as long as a gateway holds a write, so on a machine this
busy the storing form can still end as `UNKNOWN`. It does not hold up the event loop.
