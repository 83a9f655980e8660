extends: [../bandwidth.yaml, _small.yaml]
# This one is about copies that race the deadline, and with standbys none would.
fleet: {no_standbys: true}
links: {node_mbit: 12, out_mbit: 8}
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
  - {at: 24s, do: throttle, mbit: 5}
