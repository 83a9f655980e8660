description: Nodes of 5 GB, one to a box, lose a quarter of their number at the links' full rate, with no standbys.
# For 29 boxes, one for each spot and on-demand node. A survivor ends with 6.7 GB.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 6}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 2}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 2}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 3}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 2}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 2}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 3}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 2}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 2}
  memory_mb: 4096
  cpus: 4
  no_standbys: true
# Emptying a node through its own link takes 40 s, or 4/3 of the notice.
links: {node_mbit: 1000}
data: {replicas_per_node: 500, mb_per_node: 5000}
traffic: {rate: 7200}
duration: 60s
heal_within: 60s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
limits: {client_errors: 0, stall: 2s, p99: 50ms, healthy_at_end: true, majority_kept: true}
