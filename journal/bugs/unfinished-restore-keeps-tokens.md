# Tokens outlast their keys after an unfinished restore or an overwriting import (open)

**Found by** a model tester, who tried the [fix for tokens in restores](restore-parts-tokens-from-keys.md) on real processes. `92107043` has it too.

**How it showed.** A resent `ONCE` was confirmed though its key lacked it: after an interrupted `overwrite`, after a restore that was resumed with `keep`, and after `import --existing overwrite`.

**Cause.** Not traced. An import leaves tokens as they are.

**Fix.** Not tried.

**Test.** `unfinished_restore_keeps_tokens.py`.
