description: One cell loses a pool with no notice, and three seconds later every gateway is restarted at once.
extends: [cell-silent.yaml]
events:
  - {at: 30s, do: reclaim, pool: m6gd.a, notice: 0s}
  - {at: 33s, do: restart, role: gateway}
limits: {client_errors: 0, refused_share: 0.05, stall: 2s, calm_within: 5s, healthy_at_end: true, majority_kept: true}
