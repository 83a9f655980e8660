description: The pool with a quarter of the machines is reclaimed at once, with 30 s of notice.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 10}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 4}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 4}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 4}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 4}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 3}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 4}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 4}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 3}
# Emptying a node through its own link takes 40 s, or 4/3 of the notice.
links: {node_mbit: 50}
data: {replicas_per_node: 500, mb_per_node: 250}
# One request a round trip and no transactions. wave-pipelined.yaml has the default traffic, and misses the p99.
traffic: {rate: 5000, pipeline: 1, transactions: 0}
duration: 60s
heal_within: 30s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {client_errors: 0, stall: 2s, p99: 50ms, healthy_at_end: true, majority_kept: true}
