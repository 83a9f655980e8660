description: A quarter of the fleet is reclaimed from cores that are 60% busy when calm.
extends: [calm-24.yaml]
fleet: {cores: 4}
links: {node_mbit: 50}
data: {mb_per_node: 250}
aftermath: 1m
duration: 60s
events:
  - {at: 1s, do: reclaim, pool: m6gd.a, notice: 30s}
# On a faster processor the cores are too idle for the run to count: raise --rate.
limits: {client_errors: 0, calm_idle: 0.4, p99: 50ms, five_copies: 30s, healthy_at_end: true, majority_kept: true}
