description: Beyond the promise. Three pools lose power with no notice; nothing stale may be served, and service must return with them.
extends: [wave-pipelined.yaml]
events:
  - {at: 20s, do: power-off, pools: [m6gd.a, m5d.b, m6id.c], for: 15s}
heal_within: 90s
limits: {healthy_at_end: true, majority_kept: true}
