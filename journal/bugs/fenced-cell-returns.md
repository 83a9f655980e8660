# Fenced machines that returned served old values and confirmed writes that vanished

**Found by.** A model-made test of founding, recovery and the status.

**How it showed.** A cell lost every machine and was recovered. When the old machines were switched on again, gateways that started were sent to them for about 6 s: 13 of 50 reads were old, and 13 of 50 confirmed writes vanished (test/faults/recover/fenced_cell_returns.py).

**Cause.** Only their own cell knew of the fence, and they knew none of its new machines. They elected leaders, and their planner overwrote the cell's row in the atlas with a later stamp.

**Fix.** A row lists its cell's fenced machines, and merging rows never shortens that list. Nodes of every cell refuse those machines' frames and answer with the list, and gateways ignore them. A node that starts asks other cells before its replicas campaign or answer polls, and one that hears of its fence passes the list on.

**What else was tried.** Nothing.

**Cost.** A new field in the atlas, 9 bytes for each fenced machine, written from format 3 on. With several cells, a node that can reach no other cell serves 10 s after its start instead of 1 s.

**Test.** `TestFencedMachinesHearOfItFromAnotherCellBeforeTheyServe` and `TestNoFenceIsInTheAtlasWhileThereIsAWayBack` in `internal/core/node`; `TestVotersThatOnlyTheAtlasFencesSettleNoRead` in `internal/core/router`.
