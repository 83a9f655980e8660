description: Random faults of every kind, all within the promise, so the cluster must lose nothing and heal.
fleet:
  gateways: 2
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 3}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 2}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 2}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 2}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 2}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 2}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 2}
links: {node_mbit: 100}
data: {replicas_per_node: 200, mb_per_node: 20}
traffic: {rate: 2000, keys: 20000}
replacements: {after: 5s, up_to: 15s}
# --duration sets any other length.
duration: 2m
heal_within: 2m
events:
  - {at: 5s, do: chaos, every: 4s}
limits: {healthy_at_end: true, majority_kept: true}
