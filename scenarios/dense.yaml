description: Dense nodes, of 4,000 replicas and 3,000 operations a second, lose one of their number and then rebuild its standbys.
# For one box of 32 cores with 45 GB of disk. It takes about four minutes.
# Replicas, rate and links are full size. The data is 1% of 200 GB, and 8 times a node's memory.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 2}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 1}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 1}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 2}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 1}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 1}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 2}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 1}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 1}
  on_demand: 0
  gateways: 3
  memory_mb: 512
  disk_read_delay: 200us
links: {node_mbit: 1000}
data: {replicas_per_node: 4000, mb_per_node: 2000}
traffic: {rate: 36000}
duration: 60s
heal_within: 2m
events:
  - {at: 25s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {client_errors: 0, stall: 2s, p99: 50ms, p99_over_calm: 1.3, standbys: 2m, healthy_at_end: true, majority_kept: true}
