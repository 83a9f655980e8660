# Streams and places

| Old | New | Why it is as strict |
|---|---|---|
| `TestImportDuringAWaveAndExportTheSameDigest` expected the stream `events` to be skipped | It expects that of `far`, a key in database 17 | Its wave and timing are the same. Its file now has four streams, whose groups and pending entries are part of the digest |
| The tests of import and `RESTORE` expected a stream to be refused, and a GEO index to be warned of | Streams must come back the same, and no warning may name an index | Both are now supported |
| `TestAShortCommandDoesNotCostAWholeCollection` allowed every command 8 KiB of writes | The new stream commands get 12 KiB | The others keep 8 |
| The workload of Channels' pub/sub layer began once its worker had subscribed | It also waits until its browsers have | It still expects every message from its first round on. Messages are promised only after a confirmation, which the library ignores. See [the gap that this leaves](../cluster-port-and-libraries.md#a-gap-that-stays) |
