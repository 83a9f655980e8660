# A full shard refused a `DEL` for the `SET` behind it

**Found by** a model tester of the clients.

**How it showed.** On a full fleet, a pipeline deleted one key and set another of the same tag. The `DEL` got the `SET`'s `NOTAPPLIED`, though alone it applied (`full_shard_refuses_a_pipelined_delete`).

**Cause.** Neighbouring commands on one tag travel as one call, and a leader judges room for the whole call. A batch on several tags was already taken apart after a refusal. The quick path for one tag was not.

**Fix.** When a full shard refuses several commands together, they go one at a time, for a second. Without that memory each command would first be sent again with all those behind it.

**Cost.** A pipeline to a full shard takes a round trip for each command.

**Tests.** `TestADeletionDoesNotShareTheFateOfAWriteToAFullShard`, and the script.
