description: Among starved machines, two pause, two are cut one way, two have very late packets, and two nearly stop.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 3}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 3}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 3}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 3}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 3}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 3}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 3}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 3}
  gateways: 3
  memory_mb: 512
  cpus: 2
data: {replicas_per_node: 200, mb_per_node: 5}
traffic: {rate: 2500, keys: 10000}
duration: 45s
heal_within: 0s
events:
  - {at: 2s, do: slow, count: 14, stall: 40ms, cpu: 0.7, delay: 10ms}
  - {at: 8s, do: pause, count: 2, for: 5s}
  - {at: 17s, do: cut, count: 2, one_way: true, for: 5s}
  - {at: 26s, do: slow, count: 2, delay: 900ms, for: 5s}
  - {at: 35s, do: slow, count: 2, stall: 700ms, cpu: 0.05, for: 5s}
limits: {client_errors: 0}
