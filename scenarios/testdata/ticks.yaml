description: Every node keeps stalling, under many reads. Only the answers are judged.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 1}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 1}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 1}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 1}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 1}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 1}
  gateways: 3
  memory_mb: 256
data: {replicas_per_node: 50, mb_per_node: 3}
# One request a round trip and no transactions, as when these limits were set. See journal/what-users-send.md.
traffic: {rate: 1500, keys: 2000, pipeline: 1, transactions: 0}
duration: 12s
heal_within: 0s
events:
  - {at: 2s, do: slow, pools: [m6gd.a, c6gd.a, m5d.b, c5d.b, m6id.c, c6id.c], stall: 200ms}
limits: {majority_kept: true}
