description: A pool and one more machine vanish, and no shard may stall for over half a second.
extends: [wave-silent.yaml]
limits: {client_errors: 0, stall: 500ms, healthy_at_end: true, majority_kept: true}
