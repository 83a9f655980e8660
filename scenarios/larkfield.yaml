description: The full fleet, of 2,060 nodes and 200,000 shards, loses a pool of 500 nodes at peak load.
# For 64 to 256 boxes. Nodes, shards and the rate are full size; data, links and time are not.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 500}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 150}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 150}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 200}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 200}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 200}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 200}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 200}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 200}
  on_demand: 60
  cells: 16
# Emptying a node through its own link takes 40 s, or 4/3 of the notice.
# The planners' links are full size, because the maps that they send to gateways are.
links: {node_mbit: 50, on_demand_mbit: 1000}
data: {replicas_per_node: 500, mb_per_node: 250}
traffic: {rate: 600000, keys: 10000000}
duration: 60s
heal_within: 30s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {client_errors: 0, stall: 2s, p99: 50ms, healthy_at_end: true, majority_kept: true}
