# A closed connection's write overwrote a later script's

**Found by** a model tester of clients, on real processes.

**How it showed.** A client sent a `MULTI` across tags that set a key, and closed. It then set that key through the same gateway, by a script that did not declare it, and got `OK`. In 14 to 22 of 200 tries the first value stayed.

**Cause.** A closed connection's batch goes on for a moment, behind a fence on its tags. A later command waited only for the fences on the tags that it names.

**Fix.** A command also notes which fences stood when it came. Before a script's result takes effect, the coordinator asks whether any tag that it has come to is still behind one of those.
If so the attempt ends, and the request waits with no lock until the fence is lifted. Only earlier fences count, so no two connections wait for each other.

**What was weighed.** Having every script wait for all fences. One client that gave up on an absent shard would then hold up the scripts of all shards.

**Cost.** Such a script waits, within its hold, and is worked out again. Without a fence there is one atomic load for each command.

**Test.** `TestAClosedConnectionsWriteDoesNotLandAfterAScriptThatStraysToItsKey`; `test/faults/late_writes/closed_write_overtakes_a_script.py`.
