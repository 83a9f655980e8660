# A transaction across tags was refused if it touched 130 members and then read the collection

**Found by** a model-made test of clients and connectors.

**How it showed.** `MULTI`, `HSET` of 140 fields of 6,000, `RENAME` to another shard, `EXEC` always got the error for 128 fetches in turn.

**Cause.** A scan's missing span ended at the next row that the image had. So each row that had been looked up cost a round.

**Fix.** The span is not cut (`command/image.go`). Rows can then arrive twice, so the gateway drops the repeats from a large image, and they do not count toward its limit (`CompactImage`).

**What else was tried.** Nothing.

**Cost.** Rows that were looked up travel once more.

**Test.** `TestAScanPassesTheRowsThatWereLookedUp`, `TestRowsThatAreFetchedTwiceCountOnce`; `test/faults/transactions/lookups_then_scan.py`.
