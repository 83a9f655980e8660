description: The main job on uneven hosts, and nothing else happens. bench/mainjob plays it, on 8 cores.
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
  gateways: 12
  memory_mb: 512
data: {replicas_per_node: 500, mb_per_node: 6}
traffic: {rate: 1500, keys: 20000}
weather: {stolen: 0.19, in_pauses: 0.3, late_senders: true}
duration: 35s
heal_within: 0s
limits: {client_errors: 0, stall: 2s, p99: 50ms, majority_kept: true}
