# Only release 0.9 runs beside this one

## The problem

A model-made review counted 79 comparisons with formats 6 and 7, in 60 files. They kept alive a second commit protocol, a second way to run scripts across shards,
and a message that restrained leaders of 0.8. Five known issues, two of them losses, happened only beside an older program, and could not be fixed from this side.
[The floor at format 5](one-format.md) had been set for the same reason.

## What was chosen

Format 7 is the floor. The first commit of the sweep removed 1,270 lines and added 469, tests included, and 18 fault checks on 0.7 and 0.8 went with it.
Readers of old data stay. So do the shards' rules for `Prepare` and `Decide`: old logs hold them, and trains use both.

A stopped cluster of format 3 to 6 runs as format 7 from its start. It does not become `Native`, since its earlier revivals were never listed.
That is the one comparison with `Format7` that is left, and it reads stored founders.

## Nodes

| The other node | Rule |
|---|---|
| Reads less than format 7 | As before: the side that is fewer gives way. The message names the way through 0.9 |
| Runs 0.9, in a cluster that requires format 7 | They work together |
| Runs 0.9, in a cluster that requires less | Refused like the first. It would let in a machine of 0.8, which would misread what this release writes |

The first guess for the last row was to judge by the node's own atlas. But a machine that was off while its cluster went from format 6 to 7 has 6 on its disk,
and would have refused a sound cluster at every start. So it drops the frames of 0.9 and asks for that machine's atlas, and judges by the answer.

## Gateways, Go clients and commands

They name no release, and 0.8 opens a connection with the same bytes as 0.9.

| Option | Why not, or why |
|---|---|
| Raise the protocol's version in the handshake | It refuses 0.9 too, whose gateways may be restarted at any time. And the old side's message would not name 0.9 |
| Refuse only what 0.9 never sends, such as a `_listen` without a serial | The loss that a gateway of 0.8 causes is in answering too soon, with steps that 0.9 sends too |
| **Tell them by their ids** | 0.9 began to take ids that its certificate proves, in a range that no earlier release draws from. Chosen |
| Give such an id no map | The old program would then say "has `spotkv init` been run?" |
| **Answer its requests and orders with an error** | Its user reads the reason. Chosen |

An error in a reply's body tells a gateway that the write has not applied, by any attempt. While a node of 0.9 remains, another attempt may have reached that node.
So a write gets the error only at format 8 and on its first attempt. Otherwise it gets a status that refuses just that attempt, and the old gateway works out `NOTAPPLIED` or `UNKNOWN` as always.
Its text for that status blames lost nodes, which is misleading. Reads always get the reason, and the node logs it once a minute.

The driver makes this check, and not `Node.Receive`, since the simulation and the unit tests give their gateways any ids.

**Cost.** An old gateway still says that it is ready. The commands of 0.9 cannot be told from this release's, so only their backups and exports are refused at format 8.

## Holding an upgrade: not built

An upgrade [can no longer be undone](bugs/last-old-node-away.md) if the last old node is down for over ten minutes after `SIGTERM`. The proposal was `spotkv upgrade --hold`, in place of `roster/wayback.go`.

| Option | Why not |
|---|---|
| A hold in the atlas | A planner of 0.9 rewrites its cell's row without the field, and 0.9 refuses a disk that has it. That closes the way back which it is to keep open |
| A flag on the nodes, which then name the old format | Lifting it takes a second round of restarts. A flag that is left in an image keeps format 8 off for good, or must be ignored once the format has risen, which is more code. Without the flag, the documented procedure is less safe than today: 75 s of silence would end the way back |
| Hold by default, until a command | The fixes for lost data wait behind format 8, so the default would leave them off |

These were judged on paper. `wayback.go` has 20 lines, and its callers about 30 more. The bug loses no data: a backup from step 3 is the way back.

## Tests

`TestOnlyTheLastReleaseRunsBesideThisOne` and `TestAStoppedFleetFromBelowTheFloorStartsOnThisRelease` in `test/upgrade` run real programs of 0.8 and 0.9.
`TestTwoPhaseCommitsInOldLogsAreSettled` opens the disks of a cluster of 0.7 that was killed under 64 writers. In one run it saw 108 decided transactions, and 41 that were only prepared.
[The changed tests](changed-tests/floor-of-format-7.md) are listed apart.
