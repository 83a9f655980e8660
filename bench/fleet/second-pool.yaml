description: A second pool goes while the standbys of the first are being rebuilt.
extends: [wave.yaml]
duration: 275s
events:
  - {at: 60s, do: reclaim, pool: m6gd.a, notice: 30s}
  - {at: 180s, do: reclaim, pool: m5d.b, notice: 30s}
limits: {client_errors: 0, p99: 50ms, healthy_at_end: true, majority_kept: true}
