description: The full fleet, of 2,060 nodes and 200,000 shards at 600,000 operations a second, loses a pool of 500 nodes.
# For 256 boxes of up to 8 cores. Nodes, shards, rate and time are full size, and data and links 3% of it.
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
# Emptying a node through its own link takes 160 s, or 4/3 of the notice. Requests take a quarter of these
# links, against 1% at full size; faster ones would need more data, and so longer to load.
# The planners' links are full size, because the maps that they send to gateways are.
links: {node_mbit: 30, on_demand_mbit: 1000}
data: {replicas_per_node: 500, mb_per_node: 600}
# Large cold values load the quickest.
traffic: {rate: 600000, keys: 1600000, archive_bytes: 65536}
duration: 135s
heal_within: 10s
events:
  - {at: 10s, do: reclaim, pool: m6gd.a, notice: 120s}
limits: {client_errors: 0, stall: 2s, p99: 50ms, status_lag: 2s, healthy_at_end: true, majority_kept: true}
