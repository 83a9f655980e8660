# Shards were lost beside machines with a hint or a later notice

**Found by** a model-made stress test on real processes.

**How it showed.** All 48 shards were lost beside 12 empty machines with a rebalance hint. A machine with seven days of notice was emptied, and stayed so while the other five went.

**Cause.** The planner barred both kinds as destinations, and took every notice for a near one.

**Fix.** [Horizons](../horizons.md): destinations are ranked, and a distant notice is a hint.

**What else was tried.** See there.

**Cost.** A copy on a leaving machine has to move again.

**Test.** `TestHintedMachinesTakeTheRepairsThatNoOtherCan`, `TestMachinesThatLeaveLaterTakeARescue`, `TestADistantNoticeIsAHintUntilItIsNear`; `test/faults/waves/hinted_machines_take_nothing.py`, `distant_notice.py`.
