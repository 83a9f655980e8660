# Two old disks outvoted the good one after 65 s

**Found by** a model-made test of the documented limits.

**How it showed.** A write was saved on three voters. All five stopped, two of the three came back on images from a second earlier, and the third stayed away for 80 s. The shard served the older value, and the write was gone with no warning (`test/faults/old_disks_long_absence.py`).

**Cause.** Doubtful voters gave up on an absent one after 65 s, by a rule that allows for one old disk. Witnesses remember a node's progress only every few seconds, so young images went unnoticed.

**Fix.** The four cannot tell this case from a plain power loss, so they wait for the fifth or for `recover`. The status names the machine and the command, and the recovery says that a write could be missing. The absent machine's data is set aside if it returns.

Time still ends the wait for a voter that was stopped gracefully, or has never held a write, so that a clean stop and a founding need no operator. A node that stops with too few witnesses writes an empty stop record for that, which older releases ignore.

**What else was tried.** The first version changed only the voters. A sweep of the simulation then left three seeds of 2,444 without a leader, since `recover` still expected the shard to return by itself.

**Cost.** After a power loss or `SIGINT` and a reboot of two or more voters, a machine that never returns now takes `recover --accept-data-loss`, and its shards are copied anew from one survivor each. Before, they carried on after 65 s.
Two images that were both taken during a graceful stop, or before a shard's first write, can still outvote a voter that stays away, unless a witness remembers later writes.

**Test.** The stories `admission_of_two_old_disks` and `admission_to_a_shard_that_is_still_empty`, and in the simulation `TestOneVoice` with "two old disks" and "a clean stop of all", each with a planted bug.
`test/faults/images_of_a_graceful_stop.py` shows what is left, and is expected to fail.
