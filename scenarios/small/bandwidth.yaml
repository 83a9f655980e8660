extends: [../bandwidth.yaml, _small.yaml]
links: {node_mbit: 12, out_mbit: 8}
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
  - {at: 24s, do: throttle, mbit: 5}
