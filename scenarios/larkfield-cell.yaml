description: A rehearsal of the full fleet on one cell, with all 256 gateways and the same load for each node and box.
# For 16 boxes like those of larkfield.yaml.
extends: [larkfield.yaml]
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 31}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 10}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 9}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 13}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 12}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 12}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 13}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 13}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 12}
  on_demand: 5
  cells: 1
  gateways: 16
traffic: {rate: 37500, keys: 100000}
