# A renamed key's line had no value, or an expiry that the key lacked

**Found by** two model testers, on real processes.

**How it showed.** The manual's checkout renames a cart to an order. With a cart of over 1 KiB, `changes --match 'order:*'` printed a `rename` from a key that the reader had never seen, and exited with 0.
With `--keyed` the items stayed in the cart's partition. And after `EXPIRE`, `RENAME` and `PERSIST` in one `MULTI`, the key's last line had the passing expiry.

**Cause.** A collection with rows of its own was recorded only by its old name. That record had the expiry of its moment, and no later one followed if the key's expiry was as before the request.

**Fix.** A renamed collection is read, and recorded whole, like a small one. The old key gets its deletion. Only past 16 MiB is it still recorded by name, and then an edit always follows with the final expiry.
A reader that cannot use such a record, since it has `--keyed` or does not match the old key, rebuilds the value: it replays that one hash from the last base before the rename. That also covers the feeds that 0.10 wrote.
At first it stopped there as at a gap, since one change must fit one reply, and so cannot have the value.

**Cost.** With the feed on, a `RENAME` or `MOVE` reads and logs its collection, as one across tags always did. It was one row.

Each rebuilding reads all segments since that base, and holds the tag's keys in memory. With no such base, or a gap since, the reader still stops.

**Tests.** `TestARenamedCollectionHasItsValueUnlessThatIsTooLarge`, `TestATrainThatEditsARenamedCollectionRebuildsIt`, `TestAReaderThatLacksTheOldKeyGetsTheValueOfAVeryLargeRename`, `TestARenameThatNoBaseRebuildsStopsAReaderThatLacksTheOldKey`, `large_rename_stops_a_keyed_reader`, `renamed_order_has_no_value` and `rename_line_has_a_passing_expiry`.
