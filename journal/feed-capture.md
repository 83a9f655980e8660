# Capturing changes in the shard

## The problem

Every saved write must reach the feed, whatever command made it, also one that is added later. That must survive moves, splits and elections, cost nothing while it is off, and never hold up a write or a rescue.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where is a change noticed? | Where a key's head or members are written. At the request's end each touched key gets one record, from what it then holds | `Observer.KeyChanged`. Each command must remember to call it, and a transaction's commit, the sweep and restores do not |
| A large collection | The commands that edited it, in a form that repeats exactly: `SPOP` becomes `SREM`. If a command does not say how, the whole key | Always the whole key, which would ship a megabyte for each push. Or only commands, where one that forgot would be missed in silence |
| A transaction's part | Its records are made at the commit, from the rows that it then writes. Only edits are staged | To stage whole records, which stores each value once more while the locks are held |
| How does a value get into the log? | Once. The change's row refers to the tail of the key's row in the same entry | Twice, which doubles what a write sends to each replica |
| Where do unshipped changes live? | As rows of the shard. Fresh ones wait in a queue beside the memory table until a checkpoint, and most are trimmed before that | In the log, which would then be kept for the shipper, and is not part of a copy. Or in the memory table at once, which costs an insertion and a tombstone each |
| The shipper is away | A node bounds its backlog, and its leaders drop the largest. That leaves a hole in their numbers | To refuse or slow writes |
| A request that changes over 18 MiB | A client's is refused. A restore's gets a record that says that it is lost | To split it over entries, which would need a second kind of transaction. Until 0.10 a client's was lost too, which stopped every reader and the second region |

`TestTheFeedRebuildsEveryKey` rebuilds every key from the records of random commands, and another test fails if some writing command is never drawn for it.

## One record for each request

Up to 0.10 the "request" above was the shard's call, which may be a pipeline or a train of many clients. So [confirmed writes had no record](bugs/feed-merges-writes.md).
Within one shard the cure is to capture after each command of the body. A train is harder: its commands run at the prepare, and its records are made at the commit.

| Option for trains | Verdict |
|---|---|
| Never put two writes of one key in a train while the feed is on | Not built. Trains exist for hot keys, each of which would fall to one transaction for every two saved rounds |
| Capture after every command of a share, with no help from the gateway | Not built. A `MULTI` that deletes a key and writes it anew would get a `del` line for a key that no reader ever saw absent |
| Stage every record whole | Not built. It doubles the staged bytes of every write across shards, and so halves their limit |
| The gateway marks each request's end. A key that one request writes is left to the commit, and all records of a key that several write are staged | Chosen. Only hot keys pay, and a share without marks is staged as 0.10 did, so an older leader can commit it |

A wrong guess: the commit returned early if it had changed no key's row. A train of `SET` and `DEL` changes none, and has two records.

A renamed collection's rows may not be in the image on which a train runs. If a second request of that train changes the key, the shard refuses the train, and the gateway sends its requests apart.

Edits could have left their key out, since the record has it. That needs a new kind of record, and moves the growth to each reader, whose lines and commands must name the key. Joining them costs neither.

## Bugs that the tests found

- A key was noted as touched only after the shard's row of counts had been written, so its record was made from the wrong rows.
- A replica that was mending its disk trimmed fresh changes without tombstones, though the image that it was mending from had their rows. One of 400 seeds found it. It now writes tombstones while it mends.

## Cost

[Performance](../docs/performance.md#the-feed-of-changes) has the figures, and [feed-cost.md](feed-cost.md) what was done about them.
In a profile on four shared cores, 1.3% of a node's time was in the feed's own code, and asking an idle shard cost about 40 µs.

## Limits

When a consumer of a stream's group was last seen is not in the feed, unless the whole key is. A backlog adds to the size of each copy of its shard.
