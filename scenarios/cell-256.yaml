description: 256 nodes with 25,600 shards, on one box, lose a quarter of their number.
extends: [wave-pipelined.yaml]
fleet:
  pools:
    - {name: m6gd.a, zone: zone-a, family: m6gd, nodes: 64}
    - {name: c6gd.a, zone: zone-a, family: c6gd, nodes: 24}
    - {name: r6gd.a, zone: zone-a, family: r6gd, nodes: 24}
    - {name: m5d.b, zone: zone-b, family: m5d, nodes: 24}
    - {name: c5d.b, zone: zone-b, family: c5d, nodes: 24}
    - {name: r5d.b, zone: zone-b, family: r5d, nodes: 24}
    - {name: m6id.c, zone: zone-c, family: m6id, nodes: 24}
    - {name: c6id.c, zone: zone-c, family: c6id, nodes: 24}
    - {name: r6id.c, zone: zone-c, family: r6id, nodes: 24}
  cells: 2
  memory_mb: 128
  cpus: 1
# Links are those of wave.yaml, because the hottest keys need as much in a fleet of any size.
# So that the data fits one disk, time is scaled instead: emptying a node takes 8 s, or 4/3 of the notice.
data: {mb_per_node: 50}
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 6s}
duration: 45s
heal_within: 45s
