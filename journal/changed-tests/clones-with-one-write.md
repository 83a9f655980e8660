# Clones beside originals with one more write

`TestOpenBugClonesThatNothingTellsApartBeatStartingOriginalsWithFewWrites` was skipped if a value rolled back. That bug [is fixed](../clones-and-the-last-write.md).
Its story, with the same seeds and its one write, is now a case of `TestTermClonesThatMeetStartingOriginalsAreHalted`, where a rollback fails the test.

The plant "a stray that was overtaken passes for an earlier stage" follows a renamed field.

**Checked** by a model that did not write the change. It is stricter: the same story and seeds now fail where they skipped, and the case with 40 writes is unchanged.
