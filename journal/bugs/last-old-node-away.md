# A reboot of the last old node closed an upgrade's way back

**Found by.** A model-made test of backups and upgrades.

**How it showed.** The on-demand machine that was kept for last was down for 75 s. The format rose without it, and neither it nor any other node could run the old release again (test/faults/last_old_node_away.py).

**Cause.** A machine that holds nothing is given up after a minute of silence, and those given up have no say in the format.

**Fix.** The planner does not give up an on-demand machine of an older release unless it has said that it leaves. The status says that the upgrade waits for it, and `recover` fences it if it is named, though no shard needs rebuilding.

**What else was tried.** Nothing.

**Cost.** If such a machine is lost without notice, the upgrade ends only on an operator's command. `SIGTERM` is a notice, so a reboot must be preceded by `SIGUSR1`. A planner of the older release still gives the machine up, and the format then rises without it. That stays open (test/faults/kept_for_last_given_up.py).

**Test.** `TestTheOldMachineThatIsKeptForLastIsNotGivenUp` in `internal/core/planner`, and `TestRecoverEndsAnUpgradeThatWaitsForANamedMachine` in `internal/ops/admin`.
`test/faults/last_old_node_rebooted.py` shows what is left, and is expected to fail.
