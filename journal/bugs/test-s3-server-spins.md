# The tests' S3 server spun on its own locks

`TestTheManualOnChanges` failed by chance: a base of 16 empty shards took over 90 s. No request failed.

## The cause

The tests ran `rclone serve s3 --dir-cache-time 0s`. Once a directory has had a write, rclone's timer for cleaning it then fires again at once, for ever.
A dump showed 1.5 million goroutines after 3 s, queued at the directories' locks. Each new directory adds to that, and on busy processors a request waited seconds for those locks.

| `--dir-cache-time` | rclone's CPU while idle, after three writes | The test, beside a load of 70 to 115 on 32 cores |
|---|--:|---|
| `0s` | 1.5 cores | 6 of 9 bases took over 12 s. Of 9 whole runs at a lighter load, one failed |
| `1ms` | None | 20 of 20 passed, each within 11 s in all |

The test's limits, timing and workload are as they were.

## Wrong guesses

- **That nodes paced the backup too hard.** The shards' files were all written at once. What crawled was the record of progress, since its writes go one at a time.
- **That the disk was slow to overwrite a file.** Another run at the same moment was quick.
- **That rclone did not spin.** My first try only read, and the spinning needs a write.
