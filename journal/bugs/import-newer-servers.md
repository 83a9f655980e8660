# Import refused files of the newest Redis and Valkey

**Found by** a model-made test after public reports of other stores.

**How it showed.** A file with a hash that Redis 8.10 keeps by template, or a key that 8.12 marks against eviction, was refused. The error named a key that did not exist. Valkey 9.2's `rdbcompression lz4` was "not an RDB file".

**Cause.** An unknown record was read as a key of an unknown type.

**Fix.** Templates and the mark are read. Arrays, and sets whose members expire, can be skipped. An unknown record names no key. A file that is compressed as a whole is refused with the setting to change.

**What is not known.** No server later than Redis 8.8 or Valkey 9.1 was at hand. The array is as 8.8 wrote it. The other records follow public descriptions and other parsers' layouts, and the tests' files are made by hand.
A wrong guess would most likely end in a refusal, since a file must parse to its checksum before any key is written.

**What is left.** Bitmaps, rate limiters, modules' metadata on keys and Valkey's path hashes stop an import. `RESTORE` refuses the payload of a templated hash.

**Test.** `TestRecordsOfTheNewestRedis`, `TestFilesThatAreNotPlainSnapshots` and `test/faults/imports/import_newer_servers.py`.
