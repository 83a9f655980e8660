# Tests that import a server's file give its count

Such a file is now [refused without one](../bugs/files-with-keys-missing.md).

- `TestFilesOfShardsAreWholeOnlyByTheSourcesCount` took one unmarked file without a count. It now wants that refused, and taken with the right count.
- `TestImportDuringAWaveAndExportTheSameDigest` and `moved_keys_expire_unannounced.py` pass the server's count.
- `import_wrong_values.py` passed `--keys 0` to get past the count, which would now refuse its files and hide what it checks. It passes `--partial`.
