description: The same wave with four times the data on each node, in a fleet of eight that fits one box's memory.
extends: [wave.yaml]
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 2}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 1}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 1}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 1}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 1}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 1}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 1}
data: {mb_per_node: 7200}
traffic: {rate: 2400}
heal_within: 13m
limits: {client_errors: 0, p99_over_calm: 1.3, stall: 50ms, five_copies: 5s, standbys: 12m, healthy_at_end: true, majority_kept: true}
