# The check of a 0.8 leader ran no other release

`test/faults/upgrades/old_leader_loses_writes.py` meant its five founders to run 0.8. But its market kept that program, so the machine that joined in the wave ran it too, and no change to the product could pass.
That machine now runs today's. Its limits, timing and load are the same, and it still failed four runs of six before [the fix](../bugs/old-leader-loses-writes.md).

The case with no upgraded node at work stays an expected failure, as `old_leader_writes_off_a_survivor.py`.
