description: Three pools go at once, with 30 s of notice. Writes may be refused, but no majority may be lost.
extends: [wave.yaml]
heal_within: 90s
events:
  - {at: 20s, do: reclaim, pools: [m6gd.a, m5d.b, m6id.c], notice: 30s}
limits: {healthy_at_end: true, majority_kept: true}
