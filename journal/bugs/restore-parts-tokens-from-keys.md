# A restore parted tokens from their keys

**Found by** a model tester, on real processes.

**How it showed.** After `--match`, a resent order applied twice. After `keep` or `overwrite`, a resend was confirmed with 600 while the key held 100.

**Cause.** `--match` dropped the backup's tokens, `keep` wrote them beside older values, and `overwrite` left later ones.

**Fix.** Only a whole restore into an empty cluster keeps the backup's replies. Any other writes its tokens with an error as the reply. `overwrite` does the same to the cluster's tokens when it has written the keys, and so does a restore that finds tokens but no keys. A repeat is then neither applied nor confirmed.

**What else was considered.** Keeping or dropping each token by its keys. A record does not name them, and a request on two keys of which one is restored has no right reply.

**Cost.** A repeat that crosses such a restore gets an error, even if the restore left its keys alone. `overwrite` walks every key of the cluster once; that was not timed. Imports and unfinished restores needed [more](unfinished-restore-keeps-tokens.md).

**Test.** `TestAfterARestoreNoTokenVouchesForAChangeThatMayBeMissing`, `test/faults/backups/restore_and_tokens.py` and `keep_restores_false_tokens.py`.
