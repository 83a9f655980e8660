# A large command beside a long script took a small node past its memory

**Found by** a model's reading of the limits, and then measured (`test/faults/memory/large_beside_script.py`).

**How it showed.** At `--memory-mb 256`, whose bound is 320 MiB, an `SUNION` and a script at their limits took a leader to 321 to 330 MiB in three runs. The script alone took it to 265. At 512 both took it to 516 of 640.

**Cause.** The large and the long lane each have a worker, whatever the budget. A command may hold 64 MiB, and a script as much again beside its commands. Such a node reserves 32.

**Fix.** Below 512 MiB the two lanes take turns (`replica/jobs.go`). The peak is then 267.

**What else was tried.** Nothing.

**Cost.** On such a node a command on over 512 KiB may wait for one long script, and the other way round. Short commands and scripts wait for neither.

**Test.** The story `job_large_and_long_in_turn` in `internal/core/replica`.
