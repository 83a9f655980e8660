# In an outage the silent machines were shown as empty

**Found by** a model-made review of the status.

**How it showed.** Three of five machines were killed, the planner among them. The status advised bringing them back, and listed each with 0 replicas and 0.0 MB. The page also put them behind all others, out of sight in a large fleet.

**Cause.** [An earlier fix](outage-looks-empty.md) has each machine report what it holds. A new planner never hears that from a silent one.

**Fix.** While any shard is unknown to its planner, the status and the page show `?` for a silent machine with no known replica, and the page lists it first. The JSON keeps its numbers, beside `unknown`.

**What else was tried.** Nothing.

**Cost.** None.

**Test.** `TestASilentMachineIsNotShownAsEmptyWhileShardsAreUnknown`, and the end of `TestPageInABrowser`.
