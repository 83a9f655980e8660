# A clean shutdown of every machine left all shards down (open in part)

**Found by** model-made tests of the operator's tools, and of replication and membership.

**How it showed.** Eight machines got `SIGTERM` 0.3 s apart, and booted again. No shard had a leader until `recover --accept-data-loss` (`test/faults/stops/shutdown_all.py`).

**Cause.** Each shard parked on the voter with the latest deadline, which gained it moments. That node had no witnesses left for a stop record, and a lone voter without a proof never counts.

**Fix.** No shard parks while every machine of the cell has a signal and none a cloud's notice. That first [lost data in a wave](last-voter-not-parked.md), until [last copies were salvaged](../last-copies.md).
The process also waited only 2 s beyond its limit, though the stop record is allowed 8 s. It now waits for that.

**What else was tried.** Nothing was built. Leaving machines as witnesses, or kept copies that vouch, would let a lone voter serve an old disk. For what is left, these were worked through:

| Remedy | Why not |
|---|---|
| Never park on a cell's last machine | Until its own signal comes, the shutdown is a wave that spares one machine. That wave would then cost every shard its majority |
| A stop record that names the departed as witnesses | The mark must be erased for it, so after a real wave a mere restart of the last copy would need `recover`. And they are the machines that a recovery fences: if they return beside an image of that stop, it serves its old values |
| That record, and the mark as well | A twin on the image and the original would both resume, each as the only voter |
| Promote the demoted again when the last signal comes | It helps only in the 3 s for which they are still there |

What was left had to wait, given that a parked shard's voter counts after a restart without a reboot. In one run the last machine stops, all reboot, and all return. In another its disk is imaged at that stop,
it restarts on its mark, gains two new machines and saves a write with them. Then those two are cut off, and it starts on the image beside the four that it had demoted. The five have the same disks and hear the same in both runs,
and the second has only one old disk. Nor can it refuse to park: until its own signal, it sees a wave that spares it.

**A second fix** gives that premise up, but only where the others left by `SIGTERM` too, which their records now say. The last machine names them as witnesses, and erases its mark. After a cloud's wave it keeps the mark.

At first the departed were named only if under two others still ran. A model tester imaged the last three of a shutdown in two steps, which then granted each other's claims again, and served old values (`images_of_a_shutdown_in_two_steps.py`, `TestTheLastThreeOfAShutdownNeedAnEarlierMachine`). They are now named unless four ran.

**Cost.** A shard still parks on the last machine if that gets its signal only after the others have under 3 s left, and then needs that machine back.
If the others were ended for good by `SIGTERM`, and the last four or fewer are stopped by it before they have forgotten those, their restart can need `recover` even without a reboot. A last node of release 0.7 still leaves no record (`half_upgraded_old_node_last.py`, which is expected to fail).

**Test.** The story `parking_with_nowhere_to_go`, `TestACellReturnsFromAShutdownAndAReboot`, `test/faults/stops/shutdown_far_apart.py` and `half_upgraded_shutdown.py`. The longer wait for the stop record has no test.
