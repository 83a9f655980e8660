description: A small cluster on uneven hosts, under the default traffic. Only the answers are judged.
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 1}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 1}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 1}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 1}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 1}
data: {replicas_per_node: 10, mb_per_node: 1}
traffic: {rate: 200}
weather: {stolen: 0.19, in_pauses: 0.3, late_senders: true}
duration: 5s
heal_within: 0s
