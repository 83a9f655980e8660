# A closed pipeline's scripts overwrote a later write of an undeclared key

**Found by** a model tester, on real processes. `92107043` has it too.

**How it showed.** A client streamed scripts that set an undeclared key, closed midway, and set that key on another connection. In 11 to 22 of 25 rounds that confirmed write was lost.

**Cause.** The close was [hidden behind unsent input](hidden-close.md). Such a connection's writes are fenced, but only on the tags that they declare.

**Fix.** Its script is held back before it commits, if it has come to a tag that is not fenced (`conn/roaming.go`). It runs again after a probe with those tags fenced, and if it finds yet others, with all.
Fencing all tags at once was weighed: every other client would wait behind each batch of a bulk load.

**Cost.** In a pipeline of megabytes, such scripts are worked out two or three times. The time was not measured.

**Test.** `TestAScriptWhoseCloseIsHiddenDoesNotStrayOverALaterWrite`; `test/faults/late_writes/closed_pipeline_of_scripts_lands_late.py`.
