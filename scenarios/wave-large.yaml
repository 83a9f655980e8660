description: The strict wave with replicas of the true 40 MB, more data than the caches hold, and disks that take 1 ms a read.
extends: [wave-strict.yaml]
fleet: {memory_mb: 128, disk_read_delay: 1ms}
data: {replicas_per_node: 6, mb_per_node: 240}
traffic: {keys: 1800000, probe_rate: 500}
