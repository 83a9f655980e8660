# Leads on storage, backups and upgrades that led to no fix

Models' tests and reviews of the third release left these leads. Those that repeated have their own files in `bugs/`. Of the rest, **none was run again**: each verdict below is from reading the code.

| Lead | Verdict |
|---|---|
| A power cut garbles the log's last block, which also holds acknowledged batches | If a later header survives, the log counts as damaged. Otherwise it looks like an older disk, and after a power cut no replica counts without proof. Two such disks are two old disks |
| `backup --resume` keeps a file whose name was never synced | The list names a file only after its directory's sync, and a resumed run checks each one. The place's own name can be unsynced, if the first run died just as it made it |
| A lagging voter's snapshot skips the check for room | A machine keeps room for its largest replica. Several at once can pass that, and one that meets a full disk is discarded |
| A restore that lasts over 7 days takes its lapsed note for a flush | Fixed before: the note is renewed |
| A restore cannot notice a flush on nodes of the second release | So it is. Those nodes ignore the condition |
| A damaged manifest resumes an older replica; a gap in an empty node's log; a second set-aside deletes the first; a snapshot's connection outlives its secret | Fixed before, each with its file |
| Sweeps and merges hold a block for each table, and connections their buffers, in no reservation | So it is, and `docs/memory.md` says so of connections. No node was seen to pass its bound by them |
| A gateway with too many clients answers in plain text on a TLS port | So it is. The client sees a failed handshake |
| The secret file's directory is not synced | Fixed before |

Not looked at: power cuts on a full disk, in a parked shard, during `recover`, with several cells, or on the log's asynchronous path; a backup's speed under heavy writes; a wave while an old node restarts in a loop.
