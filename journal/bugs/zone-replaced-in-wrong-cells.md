# After a zone's loss, prompt replacements all missed one cell

**Found by** a model-made test of the core under faults.

**How it showed.** Three cells had one machine in each of six pools. Two pools were lost, and replaced 2 s later. In about one cluster of four, a cell got none of the six newcomers and stayed on four copies. The status wanted no more machines.

**Cause.** [The wait for a death to reach the atlas](replacement-in-wrong-cell.md) allowed for the loss of one pool, and not of a zone. Machines wanted were counted over the whole cluster, so one cell's surplus hid another's lack.

**Fix.** A newcomer also waits if a cell would be short without a third of its pools. A pool that a short cell lacks wants one more machine than it has. That machine joins the short cell, so an autoscaler mends whatever the wait misses, such as a larger zone.

**Cost.** In a cluster of several cells, one of which has six or seven pools and one machine in the newcomer's, a machine that replaces none joins 12 s later.

**Test.** `TestANewcomerWaitsIfAZonesLossCouldLeaveACellShort`, `TestAMachineIsWantedForACellThatIsShortOfPools`, and `test/faults/placement/zone_replaced_in_wrong_cells.py`.
