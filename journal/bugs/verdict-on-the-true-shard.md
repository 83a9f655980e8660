# Images from before an upgrade had the true shards deleted (open in part)

**Found by** a model tester of the [fix for former selves](former-self-wins.md), on real processes. That fix caused it, and no release has it.

**How it showed.** Images of release 0.8 ran behind a cut, lost a member, and were then started beside the upgraded cluster. The true machines deleted all 36 replicas, and all 60 keys had overwritten values.

**Cause.** Release 0.8 lists no revivals. So the former self seemed to have passed by the true shard's, which the upgrade's restarts had made. Revivals that have dropped off a full list leave the same gap.

**Fix.** A verdict needs both lists to reach back to a time at which the two were one. Histories that have parted otherwise are in dispute (`planner/disputes.go`). Both are halted and kept, until one side's machines are stopped.
A split that a later version of the shard lacks is a dispute too.

**What else was weighed.** Letting the higher version win a dispute, which is the first bug again. And listing a revival in every shard when the format rises, which would cost every route its bytes.

**Why the halt stays.** Swap the roles. Snapshots of 0.8 are started behind a cut to rehearse the upgrade, and move to new machines. The originals confirm more writes, lose a member, and are then restarted with this release.
Release 0.8 records no start from disks, so the two sides hold the same kinds of configuration as in `images_halt_sound_shards.py`, and the side that kept running is now the false one. A rule that lets it serve in one story rolls values back in the other. That is an argument, and was not run.
Every leader that an upgrade has restarted now lists a revival when the format rises, so snapshots from after that can be judged.

**Cost.** Such snapshots, once they have elected, stop sound shards until an operator switches them off. In an upgraded cluster that holds for any snapshot from before a shard's first revival.

**Test.** `TestHistoriesThatPartedUnlistedAreOnlyDisputed`, `TestDisputedHistoriesAreHaltedAndKeptUntilOneIsStopped`, `test/faults/copies/images_from_before_an_upgrade_win.py` and `former_self_outlasts_four_revivals.py`.
`images_halt_sound_shards.py` shows what is left.
