# A reboot of the last old node closed an upgrade's way back (open)

**Found by.** A model-made test of backups and upgrades.

**How it showed.** The on-demand machine that was kept for last was down for 75 s. The format rose without it, and neither it nor any other node could run the old release again (test/faults/upgrades/last_old_node_away.py).

**Cause.** A machine that holds nothing is given up after a minute of silence, and those given up have no say in the format.

**Fix.** The planner does not give up an on-demand machine of an older release unless it has said that it leaves. The status says that the upgrade waits for it, and `recover` fences it if it is named, though no shard needs rebuilding.
That left a reboot by `SIGTERM`, and a planner of the older release, which both still gave it up (`last_old_node_rebooted.py`, `kept_for_last_given_up.py`). So the format now also waits for such a machine that is gone.
Nodes keep and pass on its record until the upgrade ends. If it had said that it leaves, they forget it as any other, after ten minutes.

**What else was tried.** On paper, waiting for ever after `SIGTERM` too. A node cannot tell a reboot from a termination, so every on-demand machine that an autoscaler ends during an upgrade would stop it.

**Cost.** If such a machine is lost without notice, the upgrade ends only on an operator's command. One that ends by `SIGTERM` without a drain delays the new format by ten minutes.
A longer shutdown still closes the way back. So does a silence of ten minutes while all nodes run the older release, which then forget the machine.

**Test.** `TestTheOldMachineThatIsKeptForLastIsNotGivenUp` in `internal/core/planner`, `TestAnOldMachineThatWasGivenUpKeepsTheWayBack` in `internal/core/node`, and `TestRecoverEndsAnUpgradeThatWaitsForANamedMachine` in `internal/ops/admin`.
`TestOpenBugALongShutdownClosesTheWayBack` in `internal/core/node` shows what is left, and is expected to fail.

A later reading found no way either. Release 0.8 does not say whether its notice is a signal or the cloud's, so its last record is the same for a machine that is off and one that no longer exists.
