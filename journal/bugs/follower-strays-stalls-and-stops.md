# The follower copied stray keys, waited on a dead link, and ended at a large key

**Found by** model testers, on real processes. The scripts are in `test/faults`.

| How it showed | Cause | Fix | Tests |
|---|---|---|---|
| Keys that an aborted resharding had left on another master overwrote the true ones | A snapshot was loaded whole | Keys of other slots are left out, and one is named | `TestStrayKeysAreLeftOut`, `follow_copies_stray_keys.py` |
| A proxy stopped carrying the stream, and the follower neither tried again nor ended | Only a second connection was watched | A link ends if the master is ahead and nothing has come for 15 s. Patience begins anew only after a link that carried something | `TestADeadLinkIsGivenUp`, `follower_waits_on_a_dead_link.py` |
| `ZRANGESTORE` of ten members from 600,000 ended the follower | Keys across tags were fetched by one `DUMP` | Larger ones are read in pages (`pages.go`) | `TestKeysTooLargeForDumpAreFollowedAcrossTags`, `follow_stops_at_large_source_key.py` |

**Cost.** Such a command still reads the whole key, so many of them make the follower fall behind. A result that is too large for `DUMP`, or a rename of so large a stream, still stops it by name.
