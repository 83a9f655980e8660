description: One cell loses a pool with no notice.
extends: [cell-short.yaml]
events:
  - {at: 30s, do: reclaim, pool: m6gd.a, notice: 0s}
limits: {client_errors: 0, stall: 1s, p99_over_calm: 1.5, grace: 1s, five_copies: 10s, status_lag: 2s, healthy_at_end: true, majority_kept: true}
