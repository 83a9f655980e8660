# The nodes' uploads were neither paced nor checked

**Found by** a model tester, on real processes.

**How it showed.** With `--rate-mb 2`, 20 MB reached the bucket within two seconds. A backup also exited with 0 when the endpoint's name led the nodes to another server.

**Cause.** The command waited for the rate only after each upload, and took the node's word for the file.

**Fix.** With a rate, a node asks the command for each 32 KiB that it sends or verifies. The command looks up each file, and its size, before it counts the shard.

**What failed.** The first form also paced the trial read, before there was a pacer, so every restore by the nodes crashed. `TestBackUpToS3AndRestore` catches that.
It also looked files up by `HEAD`, which the server of `s3_trouble.py` does not answer. It now reads their first byte.

**Cost.** One more request to S3 for each shard. With a rate, a round trip to the command for each 32 KiB, and a restore's verification is paced too. Not timed.

**Test.** `internal/ops/backup/crew_test.go`, `test/faults/backups/rate_with_nodes.py` and `backup_to_another_server.py`.
