# Memory

`--memory-mb` (1024) is the budget of a node or a gateway. From 256 up, overload takes the process to at most 1.25 times that, in [every load that was measured](#figures).
Nothing enforces that sum.
`internal/base/budget` divides it into reservations, and every queue and cache that traffic can fill takes its limit from one.

**One rule refuses work.** A request, reply or write of over 16 KiB is let in while its reservation is under half full, and a
smaller one until it is full. So large ones leave room for small ones, and none is too large for an idle process. A node
answers `Busy`, which the gateway tries again until `--hold` has passed. The client then gets `NOTAPPLIED`.
Small requests also go first to a worker and to a [slow disk](storage.md#compaction), and at a gateway do not queue behind refused large ones.

Go's soft limit is the budget, or seven eighths of a gateway's, less 32 MiB for the program's own pages. It gives way to stay an eighth above the live data.

## A node

| Reservation | 64ths | Holds | When it is full |
|---|---|---|---|
| `BlockCache` | 12 | Blocks of tables | Evicts |
| `Log` | 12 | Log entries, and the recent rows in them | Stored entries leave memory, for the [spool](snapshots.md#the-log-under-a-snapshot) if a member needs them |
| `Backlog` | 9 of those | What no checkpoint has stored yet | `Busy`. At a third more, a follower drops entries and its leader sends them again |
| `Checkpoint` | 2 of those | Log since the last checkpoint, 64 MiB at most | A checkpoint starts. It does so up to a quarter earlier, at random, so that nodes are not all slow at once |
| `RowCache` | 4 | Rows that replicas have read from disk, each up to a 32nd of it | Evicts those not used lately |
| `Waiting` | 4 | Requests that wait, and replies that wait to be saved | `Busy` |
| `Unsaved` | 4 | Rows that leaders have written and not saved | `Busy` |
| `Remembered` | 3 | Replies kept in case a write is sent again | `Busy` for a write whose reply is large, or whose gateway already has many in that shard. A gateway's oldest write is never refused for the replies that wait behind it |
| `Evaluation` | 8 | Commands and scripts off the event loop | The [lanes](architecture.md#off-the-event-loop) bound it: a light job leaves rows and replies of over 512 KiB, or over 2 MiB of memory, to the one large worker. The names that a request looks up count too. One large command and one script at a time may each take 64 MiB. Below 512 they take turns |
| `Receive`, `Inbox`, `Send` | 6, 1, 3 | Frames that arrive, that wait for the event loop, and that wait for peers | A large message is dropped and sent again. A full inbox stops reading |

The rest is for the replicas' own state and for garbage. A gateway releases a write's large reply as soon as it has it. If it
cannot, the leader has it forgotten within 2 s of the write's deadline.

## A gateway

| Reservation | 64ths | Holds | When it is full |
|---|---|---|---|
| `Connections` | 27 | 32 KiB for each client, or 64 with TLS. A quarter lets the first clients keep buffers for deep pipelines | More clients are refused: beyond about 10 for each MiB of the budget, or 5 with TLS |
| `Commands` | 16 | Unanswered requests and unread replies | See [overload](gateway.md#overload-and-slow-clients) |
| Fetched rows | Half as much as `Commands`, beside it | What commands on keys of several shards are computed from | They [wait their turn](overload.md#transactions), or are refused |
| Reserve | An eighth as much as `Commands`, beside it, and 10 MiB at least | Input that is read ahead to find a [hidden close](gateway.md#closed-connections) when `Commands` has no room: up to 10 MiB for a connection | The pipeline waits its turn |
| `Receive`, `Inbox`, `Send` | 4, 1, 8 | As for a node | As for a node |

## Figures

Peak resident memory (`VmHWM`) in MiB, of five nodes with 64 shards and one gateway, each with `--memory-mb 256`, where the bound is 320.
Each load ran for 10 s on loopback, on a 32-core virtual machine that other work kept overloaded. Of several runs, the highest is given.

| Load | Largest node | Gateway |
|---|--:|--:|
| 48 deep pipelines of 100-byte writes | 241 | 233 |
| 48 writers of 4 MiB | 264 | 264 |
| 24 writers of 15 MB | 295 | 270 |
| `SET` and `GETDEL` of 4 MiB | 272 | 251 |
| 6,000 clients that try to connect, each with a pipeline | 121 | 241 |
| Writes of 4 MiB with a frozen node | 274 | 260 |
| Large and small writes while two nodes are evacuated | 303 | 258 |
| Writes of 4 MiB beside scripts that take 64 MiB | 285 | 252 |
| A command and a script at their limits, in one shard on 4 cores (`test/faults/memory/large_beside_script.py`) | 267 | |
| 200 readers of 4 MiB | 273 | 286 |
| 600 clients that ask for large values and never read | 271 | 264 |
| 24 pipelines of `HSET` with 2,000 fields | 251 | 209 |

Beside the last three no small request failed. The longest waited 3.3 s, on processors so short that a `PING` took up to 0.45 s.
