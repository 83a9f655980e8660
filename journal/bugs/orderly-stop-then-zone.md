# After an orderly stop, shards with a majority stayed down

**Found by** a model tester, on real processes.

**How it showed.** All 21 nodes got `SIGUSR1`, and were started again without one zone, one large pool or the on-demand machines. 18 to 46 of 60 shards stayed down. After `SIGKILL` all served.

**Cause.** A graceful stop gives up its mark for a record that four of six witnesses must grant. They were chosen by id, on-demand machines first, so one loss could take three.
In a cell of six no choice would have done: a claim needed four of five, and a zone is two.

**Fix.** One rule chooses the witnesses of every stop. It takes up to 16, evenly over zones and pools, and fewer where more would crowd one of those.
A stop also leaves its batch in the machine's memory. Only one start can find that, so its claim need share two witnesses only with claims from elsewhere, and three of five are enough.

**What else was tried.** Allowing for all on-demand machines and one more at once. In the simulation a cell of nine then took too few witnesses to outlast a zone, and a cell that was half on-demand left no record after `SIGTERM`.

On paper, keeping the mark as well. With five machines no rule can outlast both two lost without a reboot and one lost with it. Let A, B and C start without a reboot, and save a write.
The power fails, A and B return on images of the stop, and C stays away. With D and E they see just what four rebooted machines would, and have only two old disks.

**What is left.** A cell of five outlasts one lost machine after `SIGUSR1`, and two after a crash of its processes. After a reboot, one of under nine may not outlast a zone, which it never does after a crash.
The last nodes of a cell that is stopped one by one have only the few that still run as witnesses. See also [the other clean stops](clean-stop-then-loss.md).

**Cost.** A start makes up to 16 machines save their identities, where it was six. In a cell of seven, some nodes take five witnesses so as to outlast its largest zone. After a reboot those can do without one, where it was two.

**Test.** `TestAnOrderlyStopOutlastsWhatACrashDoes`, of whose 15 cases eight failed before. `TestAStopIsNotResumedBothInPlaceAndElsewhere` has a planted bug. `test/faults/stops/graceful_stop_then_zone.py` is the first case.
