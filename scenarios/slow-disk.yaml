description: One machine's disk pauses for 100 ms in every 200, under reads that miss the caches.
extends: [slow-packets.yaml]
fleet: {memory_mb: 128}
data: {mb_per_node: 250}
traffic: {uniform: true, keys: 1200000, session_ttl: 1h}
events:
  - {at: 1s, do: slow, count: 1, disk_pause: 100ms}
