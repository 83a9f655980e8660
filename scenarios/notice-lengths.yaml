description: Notices from the longest to none, and a kill before the stated deadline.
extends: [wave-pipelined.yaml]
duration: 135s
events:
  - {at: 10s, do: reclaim, pool: m6gd.a, count: 1, notice: 120s}
  - {at: 20s, do: reclaim, pool: c6gd.a, count: 1, notice: 108s}
  - {at: 30s, do: reclaim, pool: m5d.b, count: 1, notice: 30s}
  - {at: 45s, do: reclaim, pool: c5d.b, count: 1, notice: 15s}
  - {at: 60s, do: reclaim, pool: m6id.c, count: 1, notice: 8s}
  - {at: 80s, do: reclaim, pool: c6id.c, count: 1, notice: 0s}
  - {at: 100s, do: reclaim, pool: r6gd.a, count: 1, notice: 120s, kill_after: 1s}
