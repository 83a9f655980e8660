# The status blames silent machines when a voter is missing from an old disk (open)

**Found by** a model reader of [a failed audit's logs](../changed-tests/old-disks-beside-moves.md).

**How it showed.** A shard waited after a power loss. The advice was to bring back the silent machines, or to run `recover --all-silent`, though every machine answered.

**Cause.** One voter's machine had returned on a disk from before it held the shard. Why the advice misses that was not traced.

**Fix.** Not tried. Whether `recover` mends such a shard was not checked.

**Test.** None yet.
