# A second run with `overwrite` missed keys that were changed during the first

**Found by** a model-made test of the operator's tools (`test/faults/backups/rerun_misses_changes.py`).

**How it showed.** 100 keys were spoilt again while the first run went on. The second exited with 0, and left them so.

**Cause.** A key counted as changed only if its stamp was later than that of the stream's last write, so any later batch hid the change.

**Fix.** From cluster format 4, each write of a stream that overwrites leaves a receipt: a row named by its stamp (`command/marks.go`). A key whose stamp has no receipt has been changed. A run that began below format 4 has none, so `overwrite` does not go on from it.

**What else was tried.** Writing the sent keys again was considered, but would undo confirmed writes without a word. Comparing values would read every collection whole.

**Cost.** One small hidden row for each request, of up to 128 kB, for 14 days. Below format 4, or after a run of an older release, a second run with `overwrite` needs `--afresh`.

**Test.** `TestASecondRunSeesWhatChangedDuringTheFirst` in `internal/ops/backup`.
