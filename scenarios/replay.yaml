description: A recorded trace of reclamations, given with --trace, is replayed on three pools.
extends: [wave-pipelined.yaml]
duration: 150s
heal_within: 60s
events:
  - {at: 15s, do: replay, pools: [m6gd.a, m5d.b, m6id.c], notice: 30s, speed: 120}
limits: {healthy_at_end: true, majority_kept: true}
