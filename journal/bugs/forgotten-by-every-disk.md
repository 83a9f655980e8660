# Disks that drop synced data, or a clone with its memory, lose writes unnoticed (open)

**Found by** a model-made reading of the documented limits.

**How it showed.** Three of five voters confirmed a write. The power failed everywhere, and those three came back as they had been a moment before it. The key read as its older value, and the status said healthy (`test/faults/damage/disks_drop_synced_data.py`).
With one of the three disks honest, the write is kept. A clone was not run: that needs a memory snapshot of a machine.

**Cause.** No trace of the write is left anywhere in the cluster. A clone has the original's nonces, tokens and mark, so the two count as one incarnation, and may give one voter's promise to two leaders.

**Fix.** None is possible within the cluster.

- *Disks.* Take the same run without the write, and with honest disks. After the power loss all five disks hold the same bytes in both runs, so the nodes act alike. In the second they must serve, as after any power loss.
  Waiting for more copies before a reply only changes how many disks must lie. It takes a record outside those disks that is written before each reply, which is one more replica.
- *Clones.* Both copies have the same memory and the same disk, so each does exactly what the original alone would, given the same messages. A peer that hears only one of them sees a legal run.
  Only the hypervisor knows. Its generation id would have to be read before every promise, through a driver for each platform, and a snapshot between that reading and the sending would still pass.

**What else was tried.** What can be noticed already is: witnesses remember each node's progress of up to 5 s ago, and [two old disks](two-old-disks.md) of any age are safe.

**Cost.** The operator must use disks that honour a sync, and never run two machines from one memory snapshot.

**Test.** `test/faults/damage/disks_drop_synced_data.py`, which is expected to fail.
