description: Uniform keys, more than the caches hold, on disks that take 2 ms a read.
extends: [calm-24.yaml]
fleet: {memory_mb: 128, disk_read_delay: 2ms}
data: {mb_per_node: 250}
traffic: {uniform: true, keys: 1200000, session_ttl: 1h}
limits: {client_errors: 0, p99: 10ms, healthy_at_end: true, majority_kept: true}
