description: Three pools go at once, with 30 s of notice. Writes may be refused, but no majority may be lost.
extends: [wave-pipelined.yaml]
heal_within: 90s
events:
  - {at: 20s, do: reclaim, pools: [m6gd.a, m5d.b, m6id.c], notice: 30s}
# The first release took 23.5 s over the urgent shards, and refused no write (one run, on a busy box).
limits: {urgent_within: 23500ms, healthy_at_end: true, majority_kept: true}
