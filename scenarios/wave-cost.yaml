description: The wave's copies must mostly stay inside their zones.
extends: [wave.yaml]
limits: {client_errors: 0, zone_bytes_per_byte_moved: 0.2, healthy_at_end: true, majority_kept: true}
