# Tests of cut-overs meet two new refusals

A cut-over now refuses a server that [cannot save its fence](../bugs/fence-and-lifting-cross.md), and a [silent one](../bugs/cut-over-passes-silent-servers.md).

- The servers of `test/faults/following.py` get an empty file of settings.
- `TestTheOldMasterIsNotTakenForTheOneThatWasNamed` and `follow_sources.py` first want the refusal, and then name the dead master as retired. `follow_live.py` and that script's case of a cluster only name it.

In `follow/replay_test.go`, a `DEL` in another master's slot stood for a resharding. That is now [passed over](../bugs/stray-expiry-ends-follower.md), so the test sends the `RESTORE` with which a resharding begins.

In `TestAShardThatIsRecreatedDuringAFollow` the recreated shard now starts shut, as `recover` [leaves it](../bugs/follow-across-a-recovery.md).
