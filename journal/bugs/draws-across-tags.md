# A draw from a large set or hash across tags fetched most of it

**Found by** a model-made test of clients and connectors.

**How it showed.** `SRANDMEMBER key 200` on 2,000,000 members, in a script with a key on another shard, got `NOTAPPLIED` after 2.7 s. In a test, one draw of 300 from 40,000 members moved 106 MB, and larger ones met the limit of 12 MiB.

**Cause.** A draw reads windows of positions in random order, and chose them with the same random source as its picks. So the rows of one round changed which windows the next wanted.
And a window that had not been fetched looked empty, so the draw went on to ones that were 16 times as wide, up to the whole collection.

**Fix.** The windows have a source of their own. A draw that lacks one names about as many as it will need, and stops.
The run is thrown away anyway, so it goes on with members that the image has, and a loop finds what its later draws lack (`command/draw.go`, `readahead.go`).
The script now takes 0.04 s, and the test's draw moves under 1 MB.

**What else was tried.** Ending the run at the first draw that lacks rows. 200 single `SPOP`s then took 390 calls, where they now take 52, and took 28 before.

**Cost.** Such a loop may take twice the calls, for a tenth of the bytes.

**Test.** `TestADrawFromALargeSetOrHashTakesFewRounds`; `test/faults/transactions/draws_across_tags.py`.
