# An export could crash Redis 7.2

**Found by** a model-made test against real servers. The manual had it as a warning.

**How it showed.** Redis 7.2 accepted a file in which a stream had a word of 16,378 or 2,097,146 bytes, and crashed.

**Cause.** Such an item's size has all its bits set. For 16,378 bytes, Redis 7.2.11 and 7.4.7 and Valkey 9.0.3 write that size in three bytes, and Valkey 9.1 and Redis 8.8 in two. No other encoding holds a word of that length.

**Fix.** Such a file gets RDB version 14, or Valkey's 80, which older servers refuse at the header. The export says which servers it needs.

Valkey 9.0 has version 80 too, and no packing suits both it and 9.1. So such an export fails, unless `--for valkey-9.1` says what will load it. A key that makes 9.0 crash while it loads was weighed, and not built: other readers would count it.

**Cost.** A Redis that does not read version 14 refuses such a file, whichever packing it has. Such a stream cannot be exported to Valkey 9.0.

**Test.** `TestAnExportThatOlderServersWouldMisreadHasAVersionThatTheyRefuse`, and `TestAnExportThatValkeyMayMisreadFails`.
