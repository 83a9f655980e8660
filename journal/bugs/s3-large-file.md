# A shard's file of over 5 GB could not go to S3

**Found by** a model's reading of the documented limits.

**How it showed.** Only in the test below, with the limit set to 1 MiB. Neither Amazon nor a file of that size was tried.

**Cause.** Each file was one upload.

**Fix.** A larger file goes in parts of 500 MB, each with its checksum. A failed upload is aborted and begun again.

**What else was tried.** Nothing.

**Cost.** None for smaller files. A backup that is killed leaves parts behind.

**Test.** `TestAFileBeyondOneUploadGoesInParts` in `internal/ops/backup`.
