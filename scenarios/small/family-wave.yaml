extends: [../family-wave.yaml, _small.yaml]
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 2}
    - {name: m6gd.b, zone: zone-b, family: m6gd, nodes: 2}
    - {name: m6gd.c, zone: zone-c, family: m6gd, nodes: 2}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 1}
    - {name: c6gd.b, zone: zone-b, family: c6gd, nodes: 1}
    - {name: c6gd.c, zone: zone-c, family: c6gd, nodes: 1}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 1}
    - {name: r6gd.b, zone: zone-b, family: r6gd, nodes: 1}
    - {name: r6gd.c, zone: zone-c, family: r6gd, nodes: 1}
