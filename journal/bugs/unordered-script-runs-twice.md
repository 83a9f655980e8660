# On an unordered connection, a script with an undeclared key applied twice, or was never answered

**Found by** a model tester's histories under power cuts and kills.

**How it showed.** After a stall of 3 s, call 169 on a counter answered 170. Under `WATCH`, `EXEC` said nil though it had applied. Other such scripts had no reply in a minute.

**Cause.** A script that had strayed was marked as having several tags. When its transaction failed, `pipeline.fail` passed over every command that did not share its lane's one tag, and so over the script itself.
It stayed in its lane, and was started again. The connection's simulation had no scripts, and no step of a transaction ended as `UNKNOWN` in it.

**Fix.** `fail` answers every write that was sent, whatever its tags. Only those behind are chosen by tag.

Each seed of the simulation is now also played with unordered connections, undeclared keys and lost steps, and once more with callers that share connections.
That showed a second bug at once: the mark was counted as 8 bytes when a command ended but not when it came, so a gateway's count of its memory fell with each such script. A strayed script now has only its flag.

**Cost.** Such a script now gets `UNKNOWN` or `NOTAPPLIED` at the end of its hold, as on an ordered connection.

**Test.** `TestAStrayedScriptWhoseOutcomeIsUnknownDoesNotRunAgain`, and `TestSimulation` with the plants of `TestStrayedScriptMutants`; `test/faults/pipelines/unordered_script_runs_twice.py`.
