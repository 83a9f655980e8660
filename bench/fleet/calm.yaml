description: The fleet of bench/fleet serves its load, and nothing happens.
# For bench/fleet/one-box, on 32 cores and 128 GB. Every release can play this file.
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
  gateways: 3
  memory_mb: 1024
  cpus: 1
links: {node_mbit: 1000}
data: {replicas_per_node: 500, mb_per_node: 1800}
# Large cold values load the quickest.
traffic: {rate: 7200, archive_bytes: 65536}
duration: 60s
limits: {client_errors: 0, healthy_at_end: true, majority_kept: true}
