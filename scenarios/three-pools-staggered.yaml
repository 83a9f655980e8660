description: A pool gets notice, and two more 10 s later, when its copies are already on their way to them.
extends: [three-pools.yaml]
duration: 70s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
  - {at: 30s, do: reclaim, pools: [m5d.b, m6id.c], notice: 30s}
