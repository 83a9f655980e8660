# Four errors of the simulation's judge

Each failed one of 25,990 seeds at `e31ddf73`, and the product was right in each. No limit is larger than it was.

| Seed | What was wrong | The change |
|---|---|---|
| 31400002203 | `blackOutOnOldDisks` cuts the power everywhere, and reverts two disks. One image held a replica of another shard that was still blank. That is a lost voter, and with it the shard [rightly waits](../../docs/guarantees.md#where-a-shard-waits). The story already spared an image that lacks a replica for that reason | It also spares one with a replica that has never been admitted |
| 31400007665 | `recoverCells` stops after the first cell if cells share shards, since that recovery covers all. It asked that after the recovery. A cell was added meanwhile, so the second cell was never recovered | It asks as the plan is made |
| 31400025050 | `awaitWholeCells` gave all machines 30 s from its own start. Replacements of an earlier fault kept coming, and one came 22 s later. A new machine may be held for 12 s while its cell is chosen | Each pair of machines has 30 s from when the later is seen to run. Those that ran at the start have what they had |
| 31400014246 | `overwriteWatched` allows no `UNKNOWN`. A second recovery had undone a split, and an idle gateway had yet to hear. Its first attempts went to dead machines, for a half that no longer existed. To send the write for the whole could apply it twice | A new check comes first: every gateway must forget such a split unasked within 10 s. The write is judged as before |

The changes are in `voices.go`, `recover.go`, `cells.go` and `crosstraffic.go` of `internal/lab/detsim`.

**Checked** by a model that did not write the change, by reading: as strict. The first and the last allow only what the guarantees name. The third still fails a pair that stays apart for 30 s, and no longer prints the whole cell.
