# Four seeds of `ce999f9` that failed and had not been traced

None lost data or gave a wrong answer. Each mended check was run on its seed at `ce999f9`, and passed. Later commits draw other runs.

| Seed | It said | Cause | Fix |
|---|---|---|---|
| 4400039967 | A shard lost its majority | A parked shard got a voter on one of two twins. The empty twin outbid it, so the shard had no leader for 4.6 s, and then healed by itself. The check counts twins as lost, and looked for a leader at one instant in that gap | It waits while twins are left |
| 881201329 | The check of serializability did not finish | An outage left 14 unknown calls on three lists, and only the last read told their orders apart. Three million steps were too few | An order ends once a key has text that no remaining call can remove and that a later read lacks (`check/lasting.go`). It now takes 242,274 steps. Test: `TestManyUnknownAppendsAreJudged` |
| 4400027594 | A slow machine kept its leaders | It was found after 2.3 s, not 2. When it first could have been, a burst of other clients had it at 700 kB/s, six times its neighbours. A busy machine is by design not called slow. The story limited only its own writes | The 2 s count from the end of such a burst |
| 4400021067 | A large value failed | A gateway had hibernated for 0.4 s, and stamped its writes that much too early. Each came back once as overtaken, so 1 MiB crossed the link twice | A fault of the product. With running time, one frame from a node lifts the stamp. This seed was not run again |

**Wrong guesses.** The slow machine seemed to have spent its turns at asking its neighbours, and the large value to have been overtaken by another client. Printing the figures that each decision used showed otherwise.
