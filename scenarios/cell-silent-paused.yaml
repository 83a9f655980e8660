description: One cell loses a pool with no notice, and three seconds later a whole box freezes for two.
extends: [cell-silent.yaml]
events:
  - {at: 30s, do: reclaim, pool: m6gd.a, notice: 0s}
  - {at: 33s, do: pause, count: 1, whole_box: true, for: 2s}
# The box's gateways, and the shards that need its nodes for a majority, wait out the pause and may then take 2 s.
limits: {client_errors: 0, refused_share: 0.02, stall: 4s, calm_within: 5s, healthy_at_end: true, majority_kept: true}
