# A voter that needs a snapshot

The story `install_behind_the_log` cut a voter off, wrote 200 new keys, and required that it installs a snapshot.
Replicas now keep the log for such a voter until that is twice its shard, so it caught up by the log.

The story now overwrites one key 200 times first. The rest, and all that it requires, are as before.
`TestAMachineThatRebootsReturnsByTheLog` covers the other way.

## The spare rate

`TestRoutineMovesGoAsFastAsRequestsAllow` required half of the link, and 128 MiB a second at most. It now requires 85%, within the same margins.
Its case for an unknown link went with that cap: `TestTheRateStaysNearWhatIsCarried` replaces it. `TestOnlyTheCalmSetsWhatIsSlow` has the same steps, in multiples of the least rate.

**Second reading,** by a model that did not write the change: both are as strict. The story still requires the snapshot and the same values, and the rates are bounded from both sides.
No test now shows that an unknown link's rate gets well above the least one in the calm. `TestTheRateStaysNearWhatIsCarried` shows it only for a disk of 40 MiB a second.
