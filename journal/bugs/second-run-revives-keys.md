# A restore or import that was run again revived deleted keys

**Found by** a model-made test of the documented limits (`test/faults/backups/restore_revives.py`, `test/faults/imports/import_wrong_values.py`).

**How it showed.** A restore was interrupted, the application deleted sessions, and the second run brought them back with an exit of 0. An import with `--existing overwrite` exited with 0 over values that were not the file's.
And a key that was in two files of 550,000 keys passed the check for that.

**Cause.** A second run could not tell a deleted key from one that was never written. An import noted its progress only between rounds, and a restore not at all.
A write that was sent again after a lost reply had the same fault. The check of several files compared only a sample past a million keys.

**Fix.** Each write of keys stores, in the same entry, how far its stream has got in that shard (`command/marks.go`). A shard ignores a write that it has had.
A second run looks up the keys before each mark. It refuses if one is gone, or when overwriting if one has a later stamp than the mark, and otherwise writes only the rest.
It does not just pass over missing keys, since they may have been wiped or lost ([why](../resuming-an-import.md)). The check of several files keeps every key's hash, in a temporary file, and confirms a repeat by name.

Each unfinished job has its note, which names its marks, in a row of its own (`command/note.go`). The row's name has the stamp of the shared note's row, so a flush ends them all.

**What else was tried.** At first the cluster kept only the last job's note. A model-made test of that fix ran a second restore between the two runs (`test/faults/backups/other_job_hides_a_run.py`).
The rerun then passed for a first run: with `--existing overwrite` it exited with 0, having revived all 105 deleted keys and undone all 118 newer values.

**Cost.** A second run is refused where it used to revive keys, and always below cluster format 3 or after a run of an older release. `--existing keep`, or `--existing overwrite --afresh`, then goes ahead.
A resumed restore reads its files once more. Each job leaves a small hidden row for each pair of source and target shard, for 14 days, and an unfinished one another for 7.

**Test.** `TestASecondRunUndoesNoWrite`, `TestAnotherJobHidesNoInterruptedRun`, `TestAWriteThatIsSentAgainUndoesNoWrite` and `TestOneSharedKeyIsFoundAmongMoreThanMemoryHolds` in `internal/ops/backup`.
