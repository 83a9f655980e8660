description: A quarter of the fleet goes over ten minutes (scaled to 150 s), then a second pool before any replacement.
extends: [wave-pipelined.yaml]
# Each shard is probed every 0.8 s, so a stall that meets many cold shards meets some probes.
traffic: {probe_rate: 5000}
duration: 240s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s, over: 150s}
  - {at: 180s, do: reclaim, pool: m5d.b, notice: 30s, over: 15s}
limits:
  client_errors: 0
  stall: 100ms
  p99: 10ms
  p999: 50ms
  p99_over_calm: 2
  healthy_at_end: true
  majority_kept: true
