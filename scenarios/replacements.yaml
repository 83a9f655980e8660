description: A quarter more machines arrive, and are filled without clients noticing.
extends: [wave-pipelined.yaml]
aftermath: 2m
events:
  - {at: 20s, do: arrive, count: 10, pools: [c6gd.a, r6gd.a, m5d.b, c5d.b, r5d.b, m6id.c, c6id.c, r6id.c]}
# An empty machine among four full ones would leave those at 1.25 times their pool's mean.
limits: {client_errors: 0, calm_p99: 10ms, p99_over_calm: 1.3, bytes_over_mean: 1.15, healthy_at_end: true, majority_kept: true}
