description: One machine holds more than its link can send in the notice, and there are no standbys.
extends: [wave-pipelined.yaml]
fleet: {no_standbys: true}
# Each shard is probed every 0.8 s, so a stall that meets many cold shards meets some probes.
traffic: {probe_rate: 5000}
duration: 55s
events:
  - {at: 20s, do: reclaim, pool: m5d.b, count: 1, notice: 30s}
# Its own link would need 40 s.
limits: {five_copies_in_notice: 0.6666, client_errors: 0, stall: 100ms, healthy_at_end: true, majority_kept: true}
