description: What it costs to move replicas of 40 MB, later compactions included.
extends: [move-small.yaml]
data: {replicas_per_node: 6, mb_per_node: 240}
limits: {client_errors: 0, cpu_per_mb_moved: 2.5ms, written_per_byte_moved: 1.2, healthy_at_end: true, majority_kept: true}
