description: Google Cloud's notices, which carry no deadline, take one machine and then two at once.
extends: [wave-pipelined.yaml]
fleet: {cloud: gcp}
duration: 90s
events:
  - {at: 10s, do: reclaim, pool: m5d.b, count: 1, notice: 30s}
  - {at: 45s, do: reclaim, pool: m6gd.a, count: 2, notice: 30s}
