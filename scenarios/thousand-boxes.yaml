description: A fleet with one machine on each of 1,000 boxes loses a quarter of its spot nodes, and must lose nothing and heal.
# For boxes of one core. Only the gateways' boxes send traffic, and they run no node.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 232}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 70}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 70}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 93}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 93}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 93}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 93}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 93}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 93}
  on_demand: 40
  cells: 8
  gateways_in_all: 30
  cpus: 1
  memory_mb: 512
# Emptying a node through its own link takes 40 s, or 4/3 of the notice.
links: {node_mbit: 10, on_demand_mbit: 1000}
data: {replicas_per_node: 500, mb_per_node: 50}
traffic: {rate: 18600, keys: 300000, archive_bytes: 65536}
duration: 45s
heal_within: 45s
events:
  - {at: 10s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {healthy_at_end: true, majority_kept: true}
