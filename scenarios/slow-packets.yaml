description: One machine's packets are 40 ms late.
extends: [calm-24.yaml]
aftermath: 30s
events:
  - {at: 1s, do: slow, count: 1, delay: 40ms}
# The machine stays slow to the end, so its shards need not be healthy by then.
heal_within: 0s
limits: {client_errors: 0, calm_p99: 10ms, p99_over_calm: 2, majority_kept: true}
