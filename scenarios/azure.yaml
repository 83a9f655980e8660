description: Azure's scheduled events, among those of neighbours. One is withdrawn, and one gives under ten seconds.
extends: [wave-pipelined.yaml]
fleet: {cloud: azure}
duration: 90s
events:
  - {at: 10s, do: reclaim, pool: m5d.b, count: 1, notice: 30s}
  - {at: 45s, do: notice, pool: c6gd.a, count: 1, notice: 30s, for: 15s}
  - {at: 70s, do: reclaim, pool: m6gd.a, count: 1, notice: 8s}
