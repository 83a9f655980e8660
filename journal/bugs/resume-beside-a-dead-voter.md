# `--resume` never began again beside a dead voter

**Found by** a model tester, on real processes.

**How it showed.** Four voters had lost their snapshots, and the fifth was dead. Each run failed, and advised `--resume`.

**Cause.** A cut was lost only once every voter had said so.

**Fix.** It is also lost once a majority has said so for half the patience.

**Cost.** A backup may begin again though the last snapshot would have returned.

**Test.** `TestACutIsLostThoughOneVoterIsDead`, and `test/faults/backups/resume_never_restarts.py`.
