# A leader whose time trailed did not park before a deadline

**Found by** a model-made reading of the project's records, and then shown in the simulation.

**How it showed.** A cell was down for a minute, and only a shard's five voters came back, of 14 machines. Three got a notice of 20 s. The shard did not park, and had no leader once they were gone.
The same happened with three machines left of five, two of them restarted, and any one clock an hour behind.

**Cause.** A machine announces its deadline in its agreed time, and a leader compared that with its own. That is a time which has surely come, as expiry needs. Until a majority
of the cell bears out a later one it runs on from the node's last write, so it trailed by the length of the outage. Where a bare majority answers, one slow clock is enough to bear out nothing.

**Fix.** A machine also announces its deadline by its own wall clock, whose reading is on each of its frames. The difference is the time left, whatever any clock's error.
A leader goes by that where it is over 100 ms shorter (`roster/notice.go`, `Host.deadline`). A machine whose clock jumps announces again at once.

**What else was tried.** Nothing was run. The median of the clocks heard would mend only the first case. The latest of them would let one fast clock park shards for the whole of a notice.

**Cost.** About 25 bytes in a doomed machine's record, in the field that older releases pass on unread. Their own notices are timed as before.
The planner still orders its moves by the agreed time, so where that trails it may hurry them too little. Promoting a standby and parking need no planner.

**Test.** `TestANoticeIsHeededAfterARestartAmongAMinority` and `TestANoticeIsHeededBesideAClockThatIsBehind`.
