# Restoring to a time

## The problem

`restore --until` must give a moment with whole transactions and each key's changes in order. It should keep all that `restore` has: `--existing`, `--match`, `--hashes`, tokens, resuming, and checking every file before the first write.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where are the changes applied? | In the command, shard by shard, with the cluster's own evaluator on rows in memory. That gives an ordinary backup in a temporary directory, which is then restored | In the cluster, after the base. Clients would see old values on the way, `keep` would have no meaning for an edit, and an interrupted run would need its own way to resume |
| Which requests belong to a time? | Those dated up to it, unless one follows a request on the same key that is not. A transaction has the date of its earliest part | A prefix of the feed. A segment's steps are not in the order of their dates, so that is only exact to a second or two, and an operator wants the moment just before a mistake |
| A gap between the base and the time | An error that names the last good time. With `--hashes`, only if it is in those | To go on. The edits after a gap do not fit their keys |
| Keys that were made since | They stay, as in any restore | To delete them, which no restore does |

The tests' mirror of the feed is now the same `command.Replay`, so the simulation and the random commands test what a restore runs.

## Limits

All the data passes through one machine, and `--match` does not lessen that. Each shard under way is held in memory. It replays about 150,000 changes a second.
For terabytes the nodes should replay their own shards, as they already read their own files. A segment's blocks are divided by hash for that.

Dates come from each shard's leader. So two requests on different keys that are closer than the clocks' error may be cut in the wrong order.
