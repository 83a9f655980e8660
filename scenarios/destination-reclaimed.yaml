description: Machines are taken while they receive repairs, and so are young replacements while they receive standbys.
extends: [wave-pipelined.yaml]
replacements: {after: 10s}
duration: 100s
heal_within: 60s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
  - {at: 22s, do: reclaim, pool: c6gd.a, count: 1, notice: 0s}
  - {at: 26s, do: reclaim, pool: m5d.b, count: 1, notice: 15s}
  - {at: 66s, do: reclaim, role: new, pool: m6gd.a, count: 2, notice: 0s}
  - {at: 75s, do: reclaim, role: new, pool: m6gd.a, count: 2, notice: 8s}
