description: A machine that leads a hundred shards vanishes without notice.
extends: [calm-24.yaml]
# No session expires, and each shard is probed every half second.
traffic: {session_ttl: 1h, probe_rate: 4800}
aftermath: 10s
events:
  - {at: 1s, do: reclaim, count: 1, notice: 0s}
limits: {client_errors: 0, read_wait: 20ms, write_wait: 250ms, healthy_at_end: true, majority_kept: true}
