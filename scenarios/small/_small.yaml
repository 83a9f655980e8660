# Laid over a scenario, this makes it fit two cores, and judges only safety and healing.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 4}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 2}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 1}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 2}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 1}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 1}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 2}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 1}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 1}
# A notice of 30 s becomes 7.5 s, and emptying a node through its own link takes 4/3 of that.
links: {node_mbit: 8}
data: {replicas_per_node: 25, mb_per_node: 10}
# One request a round trip and no transactions, as when these limits were set. See journal/what-users-send.md.
traffic: {rate: 200, keys: 2000, probe_rate: 20, pipeline: 1, transactions: 0}
speed: 4
heal_within: 90s
limits: {healthy_at_end: true, majority_kept: true}
