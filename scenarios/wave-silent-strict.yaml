description: A pool and one more machine vanish, and no shard may stall for over half a second.
extends: [wave-silent.yaml]
# Each shard is probed every 0.8 s, so a stall that meets many cold shards meets some probes.
traffic: {probe_rate: 5000}
aftermath: 1m
limits:
  client_errors: 0
  stall: 500ms
  calm_p99: 10ms
  p99_over_calm: 2
  grace: 1s
  five_copies_over_bound: 3
  healthy_at_end: true
  majority_kept: true
