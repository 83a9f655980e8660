# An export to `s3://` wrote a local folder

**Found by** a model-made test after public reports of other stores.

**How it showed.** `export --to s3://bucket/back.rdb` exited 0, and left a folder `s3:`. `backup` did the same for `gs:/b`, `S3:/b` and `s3//b`.

**Cause.** Whatever was not a known address was a path.

**Fix.** One function reads every place (`backup/place.go`). A relative path is refused if its first name has a colon, other than in a time of day, or is a scheme without its colon. `./` before it makes it a path.
An export to S3 is made in a temporary file, and uploaded as a backup's files are.

**What else was tried.** Refusing every colon, or every `//`, would refuse `at-12:30:00` and `$DIR//name`, which scripts produce.

**Cost.** An export to S3 needs its whole size in `TMPDIR`. One of over 5 GB goes in parts, which cannot be made on condition that the name is free: that is checked only before it starts.

**Test.** `TestOnlyALocalPathIsTakenForOne`, `TestBadPlaces`, `TestAnExportGoesToItsBucketAndReplacesNothing` and `test/faults/backups/export_to_bucket.py`.
