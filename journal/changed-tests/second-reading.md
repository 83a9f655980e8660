# A second reading of the changed tests

A model-made review, by a reader who wrote none of the changes. It compared the tests, fault checks, planted bugs and CI
of `ce999f9` with those of `7706f240`, and the result with the other files here. It is mostly reading: no planted bug was run again,
and the deleted unit tests of the old clock were compared by name and subject only.

Most changes are moves, or as strict as they claim. CI passes `-large` and `-all-seeds`, so no test has left it by a flag.

## Tightened

| What was looser | Now | Run |
|---|---|---|
| The test of a cell that creeps up on a jump was listed as kept, but was deleted. The nearest one timed lifetimes of 10 s | `TestACellDoesNotCreepUpOnAJump` times one of ten minutes, to 0.3 s | Passes |
| Sieges took the place of an eighth of CI's 300 seeds | A round has 342, of which 300 are no sieges | Seeds 1 to 343 pass |
| Nothing played `last_two_not_parked` with signals any more, and a `recover` that failed gave `wave_24_s_apart` no verdict | That check has both splits, and such a failure is wrong | Holds |
| `old_node_deletes_standbys` had two waits of 100 s in place of one | One | Holds |
| `TestAFarDeadlineHoldsUpNoStandbys` had lost the cloud's notice | It has both kinds | Passes |
| The tests that moved to `redis/conn` had left the race detector | CI runs them under it | It found a race in their model world, and none in the product. They pass with that mended |

## Looser, and staying so

| What | Why |
|---|---|
| **`last_one_not_parked` and `last_two_not_parked` fail as `ce999f9` had them,** with `SIGTERM` as the notice. Each was run once | The product has changed: where no machine stays, such a wave needs `recover`. It keeps every key. That is [a trade](../last-copies.md), and no equal replacement |
| A slow leader has up to 10 s while it is busy, and twins have the time for healing | Each answers [a traced seed](../bugs/four-untraced-seeds.md) in which the check was wrong. Seeds 1 to 343 also pass with both old limits |
| The bound's slack was set after failures, and standbys have ten more minutes after a siege | Both are new, so nothing old is lost. They show less than their first forms would have |
| The two checked histories, the audit and the scenarios now say `impatient` | That keeps their counts of refusals. The default connection, whose lone reads wait, is left to `spot_load.go`, directed checks and the simulation in `redis/conn` |
| A full follower's shard takes writes again before it has five voters | That is the new design. Five must follow within 20 s |
| [A learner that is added again](../bugs/learner-added-again.md) is open, and no test shows it | Its seed draws another run. No other seed was sought |
| The planted bug of the early standby is caught by its story, and no longer hunted in seeds. That of the late fence may show as either of two checks | Both must still be caught |
| Seven checks went from `open.txt` to `terms.txt` | They are no looser, but nothing was fixed for them |
| Nothing counts a hypervisor's pause of every machine | The command that did is gone. [That file](running-time.md) says so |

## Changes that no other file lists

| Change | Verdict |
|---|---|
| Scenarios on several boxes give nodes `--mtu 65535` | Their overlay carries such packets, so they do not try the default size. `large_packets_lost` does |
| The simulated kernel vouches for a wall clock only while it is right | The test of a start on fast clocks rests on that. A wrong clock that is called synchronized is not simulated |
| `TestAReplicaThatCanBeMendedIsNotDeleted` lost its order to delete, and is `TestAMendWaitsForRoom` | That mechanism is gone |
| The slow machine's tests moved to `slowness`, and the store's crash workload no longer checks the directory's format | As strict. There is one format |
| `TestMixedDeadlinesAmongManyShards` may skip a seed | It skipped none of its 8 |
| CI gives the seeds and the plants 80 minutes, not 40 | That bounds a stage, and judges nothing |
