description: With no standbys, the wave's copies must mostly stay inside their zones.
extends: [wave-pipelined.yaml]
fleet: {no_standbys: true}
limits: {client_errors: 0, zone_bytes_per_byte_moved: 0.2, healthy_at_end: true, majority_kept: true}
