# Undoing in place, and moving out live

Both read the feed of changes, and add no logic to the shards but one flag.

## Undo

After a bad deploy, `restore --until --existing overwrite` rewrote every matching key, and left those that the deploy had made.

| Question | Chosen | Not chosen |
|---|---|---|
| Which keys? | Those of the requests that the moment leaves out, read on up to now | Those that differ from the cluster, which reads every key of both, and needs no feed |
| How are they written? | As a small backup, by an ordinary restore. So tokens are put in doubt, and large keys appear whole | A writer of its own |
| A key that was made since | An entry that has long expired, and a rule by which the restore deletes those. That also covers a key whose old lifetime has ended | A list of deletions beside the backup, outside its lease |
| The flag | `--undo` | To give `--existing overwrite` that meaning, whose manual says that it deletes nothing |
| A write during the undo | It is overwritten if its key is listed | To skip that key, which leaves it spoilt |

It reads only the base's shards that have such keys, but spools all records since the base.

## Moving out

| Question | Chosen | Not chosen |
|---|---|---|
| The position | A key of the server, set in the same `MULTI`, and watched. It goes back with the data after a restart | A checkpoint file, which repeats edits |
| The server expires keys by itself | Put off the lifetimes of collections and fields by 2^45 ms, and bring them back in one pass at the cut-over. The range shows which are done, so that pass can be repeated | An hour's extra life, which fails in silence once the export is an hour behind, and cannot be taken back twice. Or to copy a key anew when an edit finds it missing, which needs the key as of that edit |
| Values | Plain commands, and `RESTORE` only for streams | `RESTORE` for all, whose form for fields that expire differs between Redis and Valkey |
| A cluster without a feed | The export runs a shipper on a directory of its own | A shipper beside the cluster's own, which would take bases with other settings |

With 300,000 small keys and 2,000 writes a second, on four shared cores, the cut-over's command took 0.96 s (one run).

That was before it [compared the keys](bugs/move-out-compares-nothing.md). It takes no Redis cluster, and loads a base over one connection.
