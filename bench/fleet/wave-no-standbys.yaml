description: The same wave in a fleet that keeps no standbys.
extends: [wave.yaml]
fleet: {no_standbys: true}
duration: 4m
limits: {client_errors: 0, healthy_at_end: true, majority_kept: true}
