# Two old disks outvoted the good one after 65 s

**Found by** a model-made test of the documented limits.

**How it showed.** A write was saved on three voters. All five stopped, two of the three came back on images from a second earlier, and the third stayed away for 80 s. The shard served the older value, and the write was gone with no warning (`test/faults/copies/old_disks_long_absence.py`).

**Cause.** Doubtful voters gave up on an absent one after 65 s, by a rule that allows for one old disk. Witnesses remember a node's progress only every few seconds, so young images went unnoticed.

**Fix.** The four cannot tell this case from a plain power loss, so they wait for the fifth or for `recover`. The status names the machine and the command, and the recovery says that a write could be missing. The absent machine's data is set aside if it returns.

At first time still ended the wait for a voter that was stopped gracefully, or had never held a write. But an image of such a moment looks the same, and two of them lost a write (`test/faults/copies/images_of_a_graceful_stop.py`).
Now only a founder that has run since the founding gives up on the absent. A clean stop relies on its witnesses, who grant each stop once. When all machines have a notice, they now witness each other.

**What else was tried.** The first version changed only the voters. A sweep of the simulation then left three seeds of 2,444 without a leader, since `recover` still expected the shard to return by itself.
At first any machines with a notice could witness each other. A model-made test of that fix stopped all with `SIGTERM` and started them without one zone, and no shard returned (`test/faults/stops/stop_all_then_zone.py`):
a stop record costs the mark in memory, and its claim needs two thirds of the witnesses. A node cannot keep both, or an image could resume beside it. It now takes such witnesses only if they outlast a zone.
Sparing every clean stop is not possible. In that script the four that return have the same disks, and hear the same, as if they had never been started in between.

**Cost.** After a power loss or `SIGINT` and a reboot of two or more voters, a machine that never returns now takes `recover --accept-data-loss`, and its shards are copied anew from one survivor each. Before, they carried on after 65 s.
So does a lost machine after a stop that left two of a shard's voters without proof: the last few of a cell that is stopped one by one and rebooted, or a cell of under nine that all get `SIGTERM` and reboot.
A larger one that is shut down without a reboot now needs four of each node's six witnesses, as after `SIGUSR1`. [Those clean stops](clean-stop-then-loss.md) are an open bug. An empty shard waits too after a power loss.

**Test.** The stories `admission_of_two_old_disks`, `admission_of_images_from_before_the_first_write` and `admission_to_a_shard_that_is_still_empty`, and in the simulation `TestOneVoice` with "two old disks" and "a clean stop of all", each with a planted bug.
`TestOneVoice` also has "images of a graceful stop" and "a shutdown of all", and `TestTheWitnessesOfAShutdownOutlastAnyOtherZone` the choice of witnesses. [Three old disks](forgotten-by-every-disk.md) are another matter.
