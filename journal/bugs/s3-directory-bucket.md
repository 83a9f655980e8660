# No backup could be written to an S3 directory bucket

**Found by** a model-made test with a mock of S3.

**How it showed.** Every upload was refused, where `16adb7a` had worked (`test/faults/backups/s3_directory_bucket.py`).

**Cause.** `Content-MD5` was always sent, and such a bucket refuses it.

**Fix.** A bucket whose name has one of their reserved endings gets a CRC-32.

**What else was tried.** Nothing else is on record.

**Cost.** None is known.

**Test.** `TestADirectoryBucketGetsACRCAndNoMD5`, which fails without the fix. It uses a mock, not Amazon's service.
