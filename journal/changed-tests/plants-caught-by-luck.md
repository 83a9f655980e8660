# Can the simulation's tests or the plants fail by chance?

It is model-made.

## Plants

93 plants are caught by tests outside the simulation and the core, many of which use goroutines or real time. CI runs them at the lowest priority on a crowded machine, and each gets one run.
Each was run four times on four crowded cores, and all but the connection's simulation 25 times more, or for three minutes. None of about 2,300 runs missed its plant.

A catch by luck shows as a number of messages that varies from run to run. Three plants had that:

| Plant | Messages in a run | Now |
|---|---|---|
| A repeated change applies again | 1 to 17 | Caught by `TestAChangeWhoseAnswerWasLostAppliesOnce`, which loses one chosen answer |
| A move's source may pass its other half | 1 or 2 | Caught by `TestAMovesSourceStaysUntilItsDestinationIsSaved`, which holds the destination's write |
| A restore takes its own keys from before a split for changed | 3 or 4 | Unchanged. It has six cases, and never fell below three |

The first two were caught by `TestEachChangeAppliesOnceThroughKillsAndSplits`, whose kills land wherever the order of goroutines puts them. That test is unchanged.

**Not chosen.** Bearing one miss if two more runs catch the plant was built, and refused by its checker: it is a rerun, and less strict.

## The simulation

Every test of the package was played twice, in two processes and without `-all-seeds`. All 1,230 worlds had the same hash of their frames and faults in both.

Every loop over a map in the simulation, the core and the gateway's connections was listed by its type, and read. Two depended on the order, and are fixed: the choice between two bad blocks that cover one row, and two faults that one test played on one fleet.
Neither was seen to fail. The simulation reads no wall clock, and draws no seed from one.

## A plant that one seed caught

"A write that waits as a read does" was caught by a single plain seed of the connection's simulation. When more pipelines went in rounds, that seed took another course, and the plant survived.
`TestALoneWriteFailsWithinItsHold` now catches it, by the same limit and message. The simulation and its check are unchanged.
Its other plants had at least three seeds each before that change. The two with only three are "a line that outlasts its seats" and "an ordinary write that is repeated beside a patient one".
