# `SIGTERM` near a notice's deadline was withdrawn with the notice

**Found by** a model-made test of the core, at `3913ea9`. `54dfc73` has it too.

**How it showed.** Three of five machines had a spot notice, and got `SIGTERM` at its deadline, as when the system is shut down. Their shards parked, moved back 5 s later, and lost their majority when the nodes exited.
`recover` said of all eight that a saved write could be missing.

**Cause.** The server gives its node the earlier of the two deadlines, and nothing else. The node outlived that one and took it for a false alarm, while the process still ended at the other.

**Fix.** A notice says whether it is final, and a final one is never outlived. It keeps the earlier deadline.

**What else was tried.** Nothing was built. Going over to the later deadline would let a shard put off parking while the machine can go at any moment.

**Cost.** `SIGTERM` long after a false alarm that the cloud still shows is due at once, and not in 30 s. Such a machine's shards move without pacing.

**Test.** `TestANoticeThatStillStandsIsNotTakenForAFalseAlarm`, `TestTerminate`; `test/faults/waves/sigterm_at_the_deadline.py`.
