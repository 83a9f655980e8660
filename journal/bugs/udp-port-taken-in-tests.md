# The tests of datagrams failed by chance

**Found by** a run of the CI on a busy machine.

**How it showed.** `TestPollsFindAStuckConnection` ended with "never happened: a probe is echoed".

**Cause.** The kernel chooses a test node's port by TCP alone, and another process held that port for UDP. The node then uses only TCP, as it should. With half of the UDP ports held, the failure came within four runs.

**Fix.** Those tests listen again until the node has its UDP port. Their assertions and limits are the same.

**Cost.** None.

**Test.** They passed three times over with half of the UDP ports held.
