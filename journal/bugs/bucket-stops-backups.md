# Archived files and expired credentials stopped backups

**Found by** a model tester, on real processes and a mock of S3.

**How it showed.** Once a bucket's rule had archived one file, every later backup of the series failed (`s3_archived_files_stop_a_series`). Credentials that S3 called expired were used until the end that their source had named (`s3_credentials_end_early`).

**Cause.** A backup did without a missing or damaged file of the last one, but not without an archived one. Nothing emptied the cache of credentials.

**Fix.** An archived file or manifest lends nothing, so its keys are sent again. A refusal of the credentials empties the cache. A node that is refused says so when it next asks the command for a signature.

**Cost.** One backup sends those keys in full. A series whose small label files are archived still stops, and says why.

**Test.** `TestASeriesGoesOnPastArchivedFiles`, `TestKeysThatTheServerCallsExpiredAreFetchedAgainAtOnce`.
