description: The main job on 32 quiet nodes, and nothing happens. bench/mainjob plays it, on 32 cores.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 8}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 3}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 3}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 3}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 3}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 3}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 3}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 3}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 3}
  gateways: 3
  memory_mb: 512
data: {replicas_per_node: 500, mb_per_node: 6}
traffic: {rate: 6000, keys: 20000}
duration: 25s
heal_within: 0s
limits: {client_errors: 0, majority_kept: true}
