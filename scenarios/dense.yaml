description: Dense nodes, of 4,000 replicas and 3,000 operations a second each, lose two of their nine.
# For one box of 16 cores or more, with 10 GB of disk. Replicas, rate and links are full size.
# The data is a 300th of 200 GB, and five times what the caches hold. Keys are uniform, so most reads are cold.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 2}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 1}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 1}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 1}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 1}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 1}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 1}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 1}
  gateways: 3
  memory_mb: 512
  disk_read_delay: 100us
links: {node_mbit: 1000}
data: {replicas_per_node: 4000, mb_per_node: 640}
traffic: {rate: 27000, uniform: true, keys: 500000, session_ttl: 1h}
duration: 60s
heal_within: 1m
events:
  - {at: 25s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {client_errors: 0, stall: 2s, p99: 50ms, healthy_at_end: true, majority_kept: true}
