description: Two pools of eight stop for half of the time, in bursts of about 60 ms.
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
data: {replicas_per_node: 500, mb_per_node: 5}
traffic: {rate: 5000, keys: 10000}
duration: 25s
# The machines are starved to the end, so their shards need not be healthy by then.
heal_within: 0s
events:
  - {at: 13s, do: slow, pools: [m6gd.a, m5d.b], stall: 60ms}
limits: {client_errors: 0, refused_share: 0, p99_over_calm: 3, majority_kept: true}
