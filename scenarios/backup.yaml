description: A backup runs, and clients must not notice.
extends: [wave-pipelined.yaml]
aftermath: 1m
events:
  - {at: 20s, do: backup}
limits: {client_errors: 0, calm_p99: 10ms, p99_over_calm: 1.3, healthy_at_end: true, majority_kept: true}
