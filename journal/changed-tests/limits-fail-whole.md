# A script that catches a limit

`TestAScriptThatCatchesARefusalHasRun` required that a script which catches a limit with `redis.pcall` keeps its other writes, and spends its token. That was [the bug](../bugs/limit-fails-half-a-transaction.md).

The same script is now a case of `TestARefusalLeavesItsTokenUnused`: it must change no row, and must run once when it is repeated with room.

**Second reading, by a model that did not write it.** The old test pinned the bug. Its script is unchanged in the new case, which asks for more.
