# A review of queues and of backups in a series

This review is model-made. It worked from the manual, on real processes on one busy machine, so it judged no latency. Each story ran once, unless it says otherwise.

## Queues

Nothing was found. In the first two stories, scripts and `MULTI`s across tags each added to a stream and a list, published, and set a key with a lifetime. One in five was aborted.
Twelve consumers with short timeouts and thirteen subscribers used three gateways and two cells.

| Story | Result |
|---|---|
| An upgrade of 12 nodes from `ce999f9`; then leaders killed, frozen and reclaimed, a gateway killed and one frozen for 20 s | 1,135 jobs, none lost or taken twice. No message missed, repeated, out of order or from an aborted transaction. Before format 6 all was refused, and left nothing |
| Three waves replace every spot node, a gateway is frozen for 75 s, and all nodes restart | The same, for 6,663 jobs. Only the frozen gateway's subscribers were disconnected |
| 240 blocked clients close or reset, some with commands behind | None took a job |
| 500,000 entries, 100,000 of them pending, are trimmed away beside four writers | All 638 new entries stayed |
| 18 commands and scripts through a gateway of `ce999f9`, at format 6 | Replies, events and wake-ups as through a new one, except that the three with `PUBLISH` are refused whole |
| The cluster port with a password | 15 commands got `NOAUTH`, and `RESET` logs out |
| Limits of names, waits, subscriptions, a subscriber's unread messages and a stream's bytes | The stated errors. A read that is too large leaves nothing pending |

Not tried: RESP3, cut links, and the limits of nodes and exchanges.

## Backups

Two cells, `rclone serve s3`, every kind of key, lifetimes of keys and fields, and transfers across tags throughout.

| Story | Result |
|---|---|
| A series with a killed and resumed run, two runs at once, and S3 away for 8 s; twice | Ten restores of ten had the right total, values, groups and expiry times. Of two runs that take one number, one fails |
| A restore that is killed, loses S3 for 7 s, or runs twice at once | Every key came back |
| Two loops of backups and one of pruning, in S3 and in a directory | 88 backups, 89 prunings, and the right total in the last of each |
| Pruning is killed; a base is missing or short; S3 outlasts the patience; mistaken flags | Whole backups, or clear errors |
| A place with numbered folders; pruning beside an overtaken backup | [Two bugs, fixed](bugs/pruning-deletes-too-much.md) |
| A flipped bit in a base | [Open](bugs/series-inherits-damage.md) |
