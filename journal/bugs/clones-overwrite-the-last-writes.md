# Clones overwrote their originals' last writes

**Found by** a model, in the simulation, and then by a model tester on real processes (`clones_overwrite_the_last_writes`).

**How it showed.** Six volumes were cloned where no fact told a clone from its original, or were snapshots from release 0.9, which have no seal. The originals confirmed a few more writes.
The clones started at new addresses, and elected. When the originals came back from a power loss, they followed the clones, and the confirmed keys read as their old values under a healthy status.

**Cause.** A disk passed for its original unless a recorded fact had changed. With no facts, that let every clone pass.

**Fix.** The doubt now goes the other way. A disk that starts at a new address counts as old, unless something proves that it is no clone (`inquiry.mayBeClone`).
Old disks are never a majority of an election, so the clones of a cell elect nobody. [The decision](../a-new-address-may-be-a-clone.md) has the options.

**Cost.** After a power loss or a reboot of all, a shard waits for `--trust-copy` if three of its five voters have new addresses, and no cloud identifies their disks. The status gives that advice.

**What is left.** Disks that take their originals' addresses cannot run beside those, and count as reverted in place. So do clones that are given `--trust-copy` against its terms, and clones that run 0.10 or 0.9.
Originals with only a few later writes still lose those to such clones (`TestOpenBugClonesThatHaveElectedBeatStartingOriginalsWithFewWrites`). [The attempt at that](../clones-and-the-last-write.md) needs the clones to record their election, which no earlier release does.

**Test.** `TestClonesThatNothingTellsApartRollNoWriteBack`, with two planted bugs, and `TestNewAddresses…`. The random faults start such twins and such cells too.
`clones_overwrite_the_last_writes` failed in 5 of 5 runs before, in its two forms.
