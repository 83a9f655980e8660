# An attempt to lose data in waves

This is a model-made review, by a model that wrote none of the code. It ran real processes on a busy machine, while the fixes landed, and judged only losses, wrong answers and stuck states.
The claim was that no saved write dies while a live machine could have kept it. **It does not yet hold in full:** of nine finds, eight were mended and one is open.

## Finds

Each is a check in `test/faults`, with a control that passes. The mended ones then passed at least three runs of three.

| Check | What was lost | State |
|---|---|---|
| `writers_outrun_the_last_voter` | With full notice and no crash, the writes that a slow last voter had not taken. `ce999f9` too | [Mended](bugs/writers-outrun-the-survivor.md). The first fix still failed 4 runs of 7 |
| `writers_outrun_the_last_copy` | The same with one new learner. `ce999f9` too | Mended |
| `last_voter_restarts_in_a_wave` | Writes that four doomed voters saved while the fifth restarted. `ce999f9` too | Mended |
| `salvage_finds_no_room` | A shard, while another kept five copies | Mended |
| `salvage_heir_cannot_fetch` | 3 of 16 shards, sent to a machine that could not connect | Mended |
| `salvage_keeps_one_copy` | 7 of 16 shards, whose two copies had become one | Mended |
| `salvaged_copy_stays_behind` | The latest writes, beside a majority of old disks | Mended |
| `leader_cannot_reach_the_last_machine` | 7 and 17 of 20 shards. `ce999f9` lost 14 | [Mended](bugs/leader-cannot-reach-the-last-machine.md) |
| `one_pool_keeps_one_copy` | 5 of 12 shards | [Open](bugs/one-pool-keeps-one-copy.md) |

Eight came from reading a rule and asking what it takes for granted. Only the restart came from drawn stories.

## What held

These stories were drawn, kept checked writes running, and read everything back. They are not in the repository.

| Story | Runs | Lost or wrong | Needed `recover` |
|---|--:|--:|--:|
| Three waves in a row, with hints, drains, withdrawn notices, signals, and a restart, pause or cut. Over a third began on `ce999f9`, and a quarter were short of room | 48 | 0 | 0 |
| Two lost majorities in a row, with chains of salvages, restarts of either end, and `recover` during the notice | 20 | 0 | By design |
| `SIGTERM` of a whole cell, with late replacements, and none, some or all returning | 18 | 0 | 0 |
| Three partitions in a row, with notices on both sides | 12 | 0 | 0 |
| Crashes as voters are dropped for a full disk, or demoted, with one voter lagging | 16 | 0 | 3 |
| A staying voter is paused, restarted or loses power as shards park | 27 | 1, the restart above | 13, all with one stayer |
| Rollouts by `/readyz` while the planner or the newcomer restarts, half from `ce999f9` | 6 | 0 | 0 |

These held in a run or two each: three hung or wholly full disks among five doomed voters; a leader cut off from all new machines; salvage over thin links and from damaged copies;
the drain or restart of a machine with a salvaged copy; and a full fleet under growing writes that lost up to 8 of 15 machines.

## Limits that were met

- **Third copies never give way.** A full fleet that lost 9 or 10 of 15 machines lost 1 to 4 of 60 shards, in five runs of five. In one, three shards got a second or third copy while another got none. That is [mended](bugs/second-copy-before-a-first.md).
- **A copy stays in its cell.** A cell that lost every machine lost its data, beside a cell that was well. One newcomer saved it.
- **A shard of three or four voters waits after two losses,** where five would not.
- **A half-upgraded cell does not return by itself** after `SIGTERM` of every node and a reboot. In two runs of two all shards needed `recover`, and no write was missing. Either release alone returned.
