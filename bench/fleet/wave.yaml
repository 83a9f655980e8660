description: A quarter of the fleet gets 30 s of notice at once, and is replaced a minute after it has gone.
extends: [calm.yaml]
replacements: {after: 60s}
duration: 155s
heal_within: 5m
events:
  - {at: 60s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {client_errors: 0, p99_over_calm: 1.3, stall: 50ms, five_copies: 5s, standbys: 4m, moved_over_lost: 2.2, moved_between_zones: 0.1,
  zone_bytes_per_operation: 1500, healthy_at_end: true, majority_kept: true}
