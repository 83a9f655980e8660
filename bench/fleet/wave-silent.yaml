description: The same wave with no notice.
extends: [wave.yaml]
events:
  - {at: 60s, do: reclaim, pool: m6gd.a, notice: 0s}
limits: {client_errors: 0, p99_over_calm: 1.3, grace: 1s, five_copies: 8s, standbys: 4m, healthy_at_end: true, majority_kept: true}
