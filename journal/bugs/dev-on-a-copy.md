# `spotkv dev` on a copy joined the first, and garbled files started it empty

**Found by** a model tester, and a model-made review.

**How it showed.** A second `dev` on a copy of a running one's directory took half of its replicas. Without the copy, the first no longer started. And with every file garbled, `dev` started empty.

**Cause.** The nodes had no secret, and the copy knew their ports. And `dev` founded a cluster whenever all five nodes were blank, also if they had just set their data aside.

**Fix.** Each process makes a secret of its own. A directory with data set aside is never founded again.

**Cost.** Its nodes talk by TLS, which was not measured.

**A regression.** The secret was kept in a temporary directory, so `dev --dir` no longer started on a machine without one. There it now goes into a directory of its own within `--dir`, which only a killed process leaves behind (`TestDevWithADirectoryNeedsNoTemporaryOne`).

**Test.** `TestDevsNodesAnswerOnlyTheirOwnProcess`, `TestDevDoesNotStartEmptyOnGarbledFiles` and `test/faults/copies/dev_copy_breaks_original.py`.
