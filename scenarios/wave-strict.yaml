description: The pool with a quarter of the machines goes at once, and clients must not notice.
extends: [wave-pipelined.yaml]
# Each shard is probed every 0.8 s, so a stall that meets many cold shards meets some probes.
traffic: {probe_rate: 5000}
aftermath: 1m
limits:
  client_errors: 0
  stall: 100ms
  p99: 10ms
  p999: 50ms
  p99_over_calm: 1.5
  healthy_at_end: true
  majority_kept: true
  # Two thirds of the notice; or, where the links cannot do that, 1.5 times what they can.
  five_copies_in_notice: 0.6666
  five_copies_over_bound: 1.5
