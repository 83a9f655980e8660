description: Three pools, half of the fleet, go at once with 30 s of notice. Every release can play this file.
extends: [calm.yaml]
duration: 95s
heal_within: 2m
events:
  - {at: 60s, do: reclaim, pools: [m6gd.a, m5d.b, m6id.c], notice: 30s}
limits: {p99: 50ms, healthy_at_end: true, majority_kept: true}
