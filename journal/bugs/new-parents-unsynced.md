# New parents of the data directory were not synced

**Found by** a model-made test of power cuts (`test/faults/damage/new_parents_unsynced.py`).

**How it showed.** With `--dir DISK/spotkv/data` on an empty disk that keeps only what POSIX promises, a power cut took the whole directory after 200 confirmed writes.

**Cause.** The node made any number of levels, and synced one parent.

**Fix.** It makes one level at a time, and syncs each parent. `spotkv secret` now syncs its file's directory too, which no test shows.

**What else was tried.** Nothing.

**Cost.** A sync for each new level, once.

**Test.** `TestNewParentsOfTheDirectoryOutliveAPowerCut` in `internal/driver/store`.
