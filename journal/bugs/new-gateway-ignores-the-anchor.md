# A new gateway did not use a voter in another cell

**Found by** a model tester, on real processes.

**How it showed.** A gateway started while it was cut off from an added cell. It reached the anchor of that cell's shards, but said that they had no leader.

**Cause.** A voter passes a request on only if that names the leader. The gateway named it only if it had its record, which comes from the leader's own cell.

**Fix.** It names the leader by its id. Nothing else was tried.

**Cost.** A gateway that has yet to learn of a new leader's machine now goes through a voter meanwhile. That was not measured.

**Test.** `TestALeaderWhoseRecordIsUnknownIsReachedThroughAVoter`, and `test/faults/placement/new_gateway_ignores_the_anchor.py`.
