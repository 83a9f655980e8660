# Tests changed for spare copies

A lone voter now [makes a spare copy](../bugs/one-pool-keeps-one-copy.md), which three stories saw.

| Story | Old | New | Why it is as strict |
|---|---|---|---|
| `salvage_spares_the_links_of_a_parked_shard` | Parks on one voter, and nothing is copied | Parks on two | Any copy still fails it, and its plant is still caught |
| `recovery_keeps_a_copy_blank` | | The holder of the kept copy fetches no snapshot | Otherwise a spare would replace the copy under test. The output is the same |
| `recovery_from_one_survivor` | | The output has the spare copy | The commands are the same |
| `TestTheOnlyRoomForARescueIsThatOfASpareCopy` | Any of the three machines plans. If that was the holder of the spare copy, the test saw no report of it, and failed: in 5 seeds of 30 | A fourth machine, without room, plans | The seed and the checks are the same. It passes in 100 seeds of 100, and catches both plants in each |
