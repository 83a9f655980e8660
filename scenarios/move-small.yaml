description: What it costs to move replicas of 264 KB, under traffic too light to hide that.
extends: [calm-24.yaml]
fleet: {no_standbys: true}
data: {mb_per_node: 132}
traffic: {rate: 100}
aftermath: 1m
duration: 60s
events:
  - {at: 1s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {client_errors: 0, cpu_per_move: 5ms, healthy_at_end: true, majority_kept: true}
