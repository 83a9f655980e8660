description: One key takes a third of all reads, and the other keys must not notice.
extends: [calm-24.yaml]
traffic: {hot_reads: 0.334}
aftermath: 30s
events:
  - {at: 1s, do: hot-key}
limits: {client_errors: 0, calm_p99: 10ms, p99_over_calm: 2, healthy_at_end: true, majority_kept: true}
