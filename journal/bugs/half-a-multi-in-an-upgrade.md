# In an upgrade from 0.7, a MULTI applied without its XADD

**Found by** a model tester of the operator's procedures, on real processes.

**How it showed.** With one old node and a new gateway, `MULTI; SET; XADD; EXEC` saved 30 of 30 orders without their entry. With `GEOADD` it was those whose leader was old.

**Cause.** Three places each refused some of the newer commands. None knew of streams and places, or of a blocking command inside a `MULTI`. Those were queued, and failed alone at the shard.

**Fix.** `Spec.CheckFormat` names every command that 0.7 lacks. The gateway and the Go client ask it for each, so `EXEC` gets `EXECABORT`.

**Cost.** Places no longer work on the shards with new leaders before the upgrade is over.

**Test.** `TestATransactionWithACommandThatOldNodesLackIsRefusedWhole`; `test/faults/upgrades/half_a_multi_in_an_upgrade.py`.
