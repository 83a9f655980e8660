# `--s3-machine-role` failed if the metadata service took 0.6 s

**Found by** a model-made reading of the code, for the mistake that had hidden notices on AWS.

**How it showed.** Against a mock that takes 0.7 s, no credentials came.

**Cause.** The library allows each answer of that service 500 ms.

**Fix.** The client for credentials allows 10 s.

**What else was tried.** Nothing.

**Cost.** With that flag and no such service, the command takes longer to fail.

**Test.** `TestASlowMetadataServiceGivesCredentials` in `internal/ops/backup`.
