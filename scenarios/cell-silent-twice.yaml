description: One cell loses a pool with no notice, and another three seconds later.
extends: [cell-silent.yaml]
events:
  - {at: 30s, do: reclaim, pool: m6gd.a, notice: 0s}
  - {at: 33s, do: reclaim, pool: m5d.b, notice: 0s}
limits: {client_errors: 0, refused_share: 0.02, stall: 2s, calm_within: 5s, majority_kept: true}
