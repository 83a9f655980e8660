description: One instance family goes in one zone, then a second, then the third.
extends: [wave-pipelined.yaml]
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 6}
    - {name: m6gd.b, zone: zone-b, family: m6gd, nodes: 5}
    - {name: m6gd.c, zone: zone-c, family: m6gd, nodes: 5}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 4}
    - {name: c6gd.b, zone: zone-b, family: c6gd, nodes: 4}
    - {name: c6gd.c, zone: zone-c, family: c6gd, nodes: 4}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 4}
    - {name: r6gd.b, zone: zone-b, family: r6gd, nodes: 4}
    - {name: r6gd.c, zone: zone-c, family: r6gd, nodes: 4}
duration: 110s
events:
  - {at: 20s, do: reclaim, family: m6gd, zone: zone-a, notice: 30s, over: 10s}
  - {at: 45s, do: reclaim, family: m6gd, zone: zone-b, notice: 30s, over: 10s}
  - {at: 65s, do: reclaim, family: m6gd, zone: zone-c, notice: 30s, over: 10s}
