# Tests that changed when clusters began to grow

| Test | Old | New | Why as strict |
|---|---|---|---|
| `hot_standby`, `standby_fills_disk`, `large_hole_never_mended`, `sweep_blames_disk`, `copy_never_ends` | Founded with defaults | Founded with `--split-mb 0` | Each is about a shard of 66 to 280 MB, which would now split and so become easier. This keeps the old workload |
| Every fifth seed of the simulation that is no siege | Its cells were fixed | It adds a cell before its faults, and must end with every shard at its home | All checks stay, but the bound on rescues, which has always been left out for several cells. Sieges, and the other four fifths of the waves, still have it |
| The simulation's recovery | Cell by cell | All cells as one, once one has been added | The command does the same |
| `admin`'s `TestInit` | No count of shards is an error | More cells than shards is an error | The count may now be left out |
| `admin`'s mock fleet | Its atlas always had two rows | It has one for each cell | A further row now means an added cell |
| The plant "a planner has the last copy that stays deleted" | | The same edit, after a variable was renamed | |
| The simulation's frames | Recycled, and their polls' bodies spoilt, as soon as they were received | Recycled after the step, as the real loop does | A carrier rightly passes a body on within the step. It sent a spoilt one, which failed a rare seed as not linearizable. Whatever is kept past a step still shows |
| The story of a backup amid transfers | Began at once | In seeds that add a cell, it waits for the handovers | It needs one replica to stay throughout, which held before cells were added. Other seeds are as they were |
