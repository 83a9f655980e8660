# Naming hot and large keys

## The problem

The runbook said "look for a hot key", and nothing could name one. The answer had to cost a request a few nanoseconds, and a cluster at rest no packet.
Only the chosen design was built; the others were judged on paper.

## Hot keys

| Option | Verdict |
|---|---|
| Count at the gateways, which see every command | No gateway knows more than its own share, and the status has no way to reach them |
| Count in the evaluator, which already has the key | A quorum read is evaluated by whichever voter is nearest, and sometimes by two. Each key's count would be spread over five nodes, and partly doubled |
| Ask every node when the status is wanted | 2,000 questions for each refresh of the page |
| **Sample at the leader, and add the result to its report** | Every write and every poll asks the leader, with the body, so one node sees a key's whole rate |

The sample is chosen by a hash of the gateway's session and sequence number, not by a counter or a random draw. A second try at a read then falls
in the sample exactly when the first did, and a memory of 16 drops it. The simulation's seeds also stay as they were. With one request in 32 and
every key different, `BenchmarkSampler` took 12 ns a request on a busy shared machine, the making of the key's name included.

## Large keys

| Option | Verdict |
|---|---|
| Scan each shard now and then | Exact, but it reads 20 GB a node for a figure that is seldom wanted. `redis-cli --memkeys` does it on demand |
| Keep each shard's largest in its replicated state | Survives moves, but is a new kind of entry, and a deletion needs a scan to find the next largest |
| Note sizes on reads too | A follower never learns that a key which it named has gone |
| **Leaders report writes to keys that are or were large, and the planner's node keeps the list** | A head row has its collection's size, so the write already knows it |

The list is at the planner, not at the leaders, because leaders move all the time and the old one would go on naming a deleted key. The price is that
a key which is never written is never listed, and that a new planner starts from nothing. The status says "written lately" for that reason.
