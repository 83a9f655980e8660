description: A node goes, and its standbys of the true size are rebuilt over links of 1 Gbit/s.
# For one box of 4 cores or more, with 8 GB of disk.
extends: [dense.yaml]
data: {replicas_per_node: 16, mb_per_node: 700}
traffic: {rate: 2400, uniform: false, keys: 50000}
duration: 45s
events:
  - {at: 25s, do: reclaim, pool: m6gd.a, count: 1, notice: 15s}
limits: {client_errors: 0, p99_over_calm: 1.3, standbys: 30s, healthy_at_end: true, majority_kept: true}
