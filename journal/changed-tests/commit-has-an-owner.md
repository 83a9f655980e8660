# `TestACommitIsHeldToNoLimit` commits as a transaction

It sent the commit's command as a plain request, which is now [refused](../bugs/gateways-secret-reached-too-far.md). It evaluates the same command with a transaction as its owner, and expects the same.
