description: |
  A shop keeps its carts, sessions and orders on spot machines: real processes, sockets and disks.
  The cloud takes back a quarter of them, on a notice too short to empty a machine through its
  own link. Then one more vanishes with no notice, and replacements come late.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 3}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 1}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 2}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 2}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 1}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 2}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 1}
links: {node_mbit: 20}
data: {replicas_per_node: 100, mb_per_node: 40}
traffic: {rate: 500, keys: 10000}
duration: 45s
heal_within: 40s
replacements: {after: 12s, up_to: 14s}
events:
  - {at: 10s, do: reclaim, pool: m6gd.a, notice: 12s}
  - {at: 28s, do: reclaim, pool: m5d.b, count: 1, notice: 0s}
# Latency is reported but not judged: seventeen nodes may be sharing two cores and one disk.
limits: {client_errors: 0, stall: 2s, healthy_at_end: true, majority_kept: true}
