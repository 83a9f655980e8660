# Tokens after a restore

A restore of some keys, or over others, now [puts tokens in doubt](../bugs/restore-parts-tokens-from-keys.md).

- `restore_and_tokens.py` and `keep_restores_false_tokens.py` allowed a resend no error. They now allow that one error, if the key keeps its restored value. A double or a false confirmation fails as before, and the controls allow no error. The first has a new case for a transaction.
- `TestARestoreBringsTokensBackOnlyWithAllKeys` required that a resend apply twice after `--match`. `TestAfterARestoreNoTokenVouchesForAChangeThatMayBeMissing` has both its cases and five more, and `TestABackupWithTokensIsOfFormat3` the rest.
