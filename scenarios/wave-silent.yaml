description: The pool with a quarter of the machines, and one more machine, vanish without notice.
extends: [wave-pipelined.yaml]
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 0s}
  - {at: 20s, do: reclaim, count: 1, notice: 0s}
duration: 40s
heal_within: 50s
limits: {healthy_at_end: true, majority_kept: true}
