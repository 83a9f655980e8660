# The manual's restart loop failed with its own AWS settings

**Found by** a model-made test of the third release on real processes.

**How it showed.** `wait --machine` did not find the node (`test/faults/operating/wait_by_host.py`).

**Cause.** The loop gives a host, and only a name, an id or a whole address matched.

**Fix.** A host names its machines.

**What else was tried.** Nothing else is on record.

**Cost.** None is known.

**Test.** `TestAHostNamesItsMachines`, which fails without that match.
