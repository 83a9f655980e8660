description: Nothing happens to 24 nodes at Larkfield's load for each, with a gateway in every zone.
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
links: {node_mbit: 1000}
data: {replicas_per_node: 500, mb_per_node: 50}
traffic: {rate: 7200}
duration: 30s
# The CPU is three quarters of the 530 µs that the first release took. It depends on the processor.
limits: {client_errors: 0, p99: 10ms, cpu_per_operation: 400us, healthy_at_end: true, majority_kept: true}
