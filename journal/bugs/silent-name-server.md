# One silent name server stopped joins and repairs

**Found by** a model-made review of the design, and then shown on real processes.

**How it showed.** With the first of two name servers silent, the C library resolves a name in 5 s. A node with a DNS `--seed` never joined, and a gateway never served.
With host names in `--advertise`, no shard was healthy 45 s after a replacement (`test/faults/network/first_resolver_down.py`).

**Cause.** A seed's lookup had 5 s, which is the resolver's time for one server. A dial's 900 ms included its lookup. Every try began again at the first server.

**Fix.** Lookups are apart from dials, one at a time for each name, and have 30 s (`transport/names.go`). A dial waits for a name's first answer. After that it waits 300 ms for a new one,
and otherwise takes the last. The operator's commands do not count a first lookup against a node's 3 s.

**What else was tried.** With only the transport mended, the cell healed in 10 s but the script still failed: `status` gave up on the planner during its own lookup, and called every shard unavailable.
A model-made test of the fix then found the same in `backup` and its kin, whose 10 s also included the lookup (`test/faults/backups/searched_name_stops_backup.py`).

**Cost.** While a name server is silent, each dial by name takes 300 ms longer, and a command takes 5 s longer for each of its steps.

**Test.** `TestNamesResolvePastASilentServer`, `TestALookupDoesNotCountAgainstTheSeeds` and `TestADialTakesTheLastAnswerWhileTheResolverHangs`.
