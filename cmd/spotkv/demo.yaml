description: |
  A shop keeps its carts, sessions and orders on spot machines: real processes, sockets and disks.
  The cloud takes back a quarter of them: one with no notice, the others on a notice too short to
  empty a machine through its own link. Each shard has a sixth copy standing by, which takes
  over with no byte moved. Replacements come later, and the standbys are built again on them.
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
data: {replicas_per_node: 100, mb_per_node: 24}
traffic: {rate: 500, keys: 10000}
duration: 30s
heal_within: 2m
replacements: {after: 4s, up_to: 6s}
events:
  - {at: 10s, do: reclaim, pool: m6gd.a, count: 1, notice: 0s}
  - {at: 10s, do: reclaim, pool: m6gd.a, notice: 7s}
# Latency is reported but not judged: seventeen nodes may be sharing two cores and one disk.
limits: {client_errors: 0, stall: 2s, standbys: 150s, healthy_at_end: true, majority_kept: true}
