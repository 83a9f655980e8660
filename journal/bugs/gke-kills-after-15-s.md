# On GKE the chart's nodes were killed before they parked

**Found by** a model tester, from Google's documentation.

**How it showed.** All spot pods were preempted, and killed after GKE's 15 s. All 24 shards were unavailable beside their anchors.

**Cause.** A node counted a preemption and `SIGTERM` as 30 s, and shards park 3 s before the deadline.

**Fix.** With `cloud=gcp` the chart passes `--gcp-notice=15s --term-notice=15s` to spot nodes. `spot.args` can override both.

**Cost.** A pod cannot tell an eviction's `SIGTERM` from a preemption's, so on GKE a rollout too gives it only 15 s.

**Test.** `test/deploy/run` looks for the flags in the rendered chart, and `test/faults/waves/gke_kills_after_15_s.py` plays them. No real GKE was used.
