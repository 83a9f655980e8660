# Bounded live data, bounded stored bytes

## Problem

A model-made review ran three modest workloads on five nodes, and each stored more and more. The sweep had four faults. It took 512 rows every
400 ms unless the last step had deleted many *rows*, so large values never hurried it. It threw a step away if any row that it wrote had changed, and a busy
hash, or the one row that counts the keys of databases 1 to 15, always had. It began each step of a deleted collection at that collection's first row, so it
read its own deletions again. And it found such a collection only by walking all keys.

## Options

Only the last three were built. The others were ruled out on paper, so they have no numbers.

| Option | Why not, or why |
|---|---|
| Merges drop dead rows | No log traffic. But replicas would differ in their rows and their counts of bytes and keys, which the simulation, `DBSIZE` and the rule for a full machine go by. A merge would have to know the commands' layout, and cannot mend a hash's tree of expiry times |
| Range deletions | One entry for a collection of any size. But every layer, the row cache, the tables and snapshots would need them, and they do nothing for expired keys or fields |
| An index by expiry time | Finds exactly what is due, and adds a row to every `SET EX`, which is the main job |
| Each write removes some expired rows itself | A sure rate for a busy hash, but cold reads on the client's path, and nothing for keys |
| A list of deleted collections in the leader's memory | No new row, but lost with each election, and spot machines have many |
| **A durable queue at the shard's first hash** | One row for each deleted collection. Each new leader looks at it once |
| **Search, then remove under latches** | The search writes nothing, so it cannot conflict. The removal holds only the rows that it changes, for a short time |
| **A debt** | As in an incremental garbage collector: growth pays for sweeping, and waits if it gets too far ahead. A shard that does not grow owes nothing |

What expired keys free must pay only a share. If it paid in full, a pass would allow as much growth as it found garbage, plus a quarter of the live
data, and so each pass would find more than the last. Deleted collections do pay in full, since nothing live is passed to reach them.

## Figures

One run each on a shared and busy machine: five nodes on loopback, `--memory-mb 1024`. Megabytes are those of one copy, by the status.

| Workload | Before | After |
|---|--:|--:|
| A hash of 1.6 MB, replaced 6 times a second, after 40 s | 225 MB | 2 MB |
| Fields that last 1 s, at about 1 MB/s, the most in 40 s | 41 MB | 3 MB |
| Keys in database 1 that last 1 s, at 5.7 MB/s, the most in 40 s | 94 MB | 16 MB |
| `DEL` of a set of 2,000,000 members, 65 MB | 50 MB left after 90 s, and 80 s of CPU | None after 30 s, and 22 s of CPU |
| A full machine with a million keys: `LTRIM` of a queue, then `DEL` | Refused; still full after 60 s | Taken; room 0.3 s later |
| Values of 1 MiB that last 200 ms, at 61 MiB/s, beside a million small keys | | 59 to 83 MB, and 279 to 342 MB on a node's disk |
| 135,000 small keys a second that last 300 ms, from scripts | | 4 to 9 MB |

## Wrong guesses

- **That the latches are what keeps the bound.** With them taken out, 1,000 seeds passed: the debt stops the writers, and then the sweep wins its
  conflict. They only keep writes from being refused, and a direct test now counts that: 15 refusals among 155 writes without them, and none with.
- **That one step for each turn at the latch is enough.** Four writers of 500 fields each added 2,000 in their turn, and the sweep removed 128. The debt reached
  its limit, and one write failed after 2.5 s. A step cannot be larger, since each field may take two cold reads and a job of 1 s counts as a hung disk. In debt the
  sweep now keeps the latch for 50 ms. The same load then stored 2 to 4 MB in place of 4 to 18, with no error.
- **That a new leader may count its unseen queue as garbage.** A burst of large writes just after an election was then refused for a debt on nothing.

## Not solved

A collection is still deleted row by row, on all five replicas. The debt is the leader's alone, so each election forgives it.
A leader's first pass starts at a random hash, or [where the last one was](bugs/sweep-restarts-in-a-tag.md) within a large tag.
