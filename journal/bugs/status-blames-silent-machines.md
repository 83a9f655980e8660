# The status blames silent machines when a voter is missing from an old disk

**Found by** a model reader of [a failed audit's logs](../changed-tests/old-disks-beside-moves.md).

**How it showed.** A shard waited after a power loss. The advice was to bring back the silent machines, or to run `recover --all-silent`, though every machine answered.

**Cause.** One voter's machine had returned on a disk from before it held the shard. Both the advice and the reason for an unreported shard were fixed texts.

**Fix.** They name silent machines only if there are any, and otherwise the later disk.

**Test.** `TestTheStatusBlamesSilentMachinesOnlyIfThereAreAny` and `test/faults/copies/voter_missing_from_an_old_disk.py`, which also runs the advised `recover`. Both failed before.
