description: Links are slower out than in, and in mid-wave they slow down unannounced, as when burst credit runs out.
extends: [wave-pipelined.yaml]
links: {node_mbit: 75, out_mbit: 50}
heal_within: 60s
events:
  - {at: 20s, do: reclaim, pool: m6gd.a, notice: 30s}
  - {at: 24s, do: throttle, mbit: 30}
