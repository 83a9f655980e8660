# A gateway refused a write to a shard that had been rebuilt

**Found by** the seeded simulation: seeds 2900026904 and 2900015372 at `54dfc73`.

**How it showed.** Under a second after a recovery, with the cluster healthy, a write got `NOTAPPLIED`: the shard "has no replica that answers".

**Cause.** A gateway remembers for 30 s that a shard has failed for a whole hold, and then refuses at once if no voter is left to ask. It went by the route to the lost voters. It had had no request for seconds, so it had not asked for that route by name, and its next page of the map was not due.

**Fix.** A request that comes after a second's pause waits for the planner's answer on its shard, unless the planner has missed two queries (`router/lane.go`).

**What else was tried.** Nothing. Asking for every refusal would make the planner's work grow with the requests of an outage.

**Cost.** The first refusal after a pause waits for a query of the map, usually 50 ms at most. Without such a pause a gateway goes by its last answer, so it can still refuse for up to a second after a rebuild.

**Test.** `TestAFailingShardsRouteIsCheckedAfterAPause` in `internal/core/router`. Both seeds pass at `54dfc73` with this change alone, though the second then takes another course.
