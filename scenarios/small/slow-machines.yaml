description: Machines are slow in every way at once, across zones that are apart, and one key is hot.
extends: [../wave.yaml, _small.yaml]
fleet: {gateways: 3, disk_read_delay: 1ms}
links: {zone_delay: 1ms}
traffic: {hot_reads: 0.334, uniform: true, json_values: true}
events:
  - {at: 10s, do: slow, pool: m6gd.a, count: 1, delay: 40ms, loss: 0.05, for: 40s}
  - {at: 10s, do: slow, pool: m5d.b, count: 1, cpu: 0.05, for: 40s}
  - {at: 10s, do: slow, pool: m6id.c, count: 1, disk_pause: 100ms, disk_delay: 2ms, for: 40s}
  - {at: 20s, do: hot-key}
