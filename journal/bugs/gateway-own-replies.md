# `SCAN` and `DBSIZE` took a gateway past its memory

**Found by** a model-made stress test.

**How it showed.** At `--memory-mb 256`, 60 `SCAN`s of a large tag took the gateway to 924 MiB, and 2,000 `DBSIZE`s to 723 MiB.

**Cause.** These commands are worked out at the gateway, outside any count. Each `DBSIZE` has 64 goroutines, and a finished reply was always taken.

**Fix.** Gathered names are counted as they come, and in a shortage all but one such command are refused. Only 16 commands ask every shard at once. A large reply from the gateway itself is refused if there is no room for it.

**What else was tried.** Nothing.

**Cost.** `SCAN`, `KEYS`, `DBSIZE` and their kin can get `NOTAPPLIED` when many clients send them at once.

**Test.** `TestScansAreRefusedRatherThanPassTheBudget`, `TestFewCommandsAskEveryShardAtOnce`; `test/faults/memory/gateway_own_replies.py`.
