description: The wave of thousand-boxes.yaml on 100 boxes, with the same data and load for each.
extends: [thousand-boxes.yaml]
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 23}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 7}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 7}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 10}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 9}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 9}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 9}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 9}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 9}
  on_demand: 5
  cells: 1
  gateways_in_all: 3
traffic: {rate: 1840, keys: 30000}
