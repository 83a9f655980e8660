description: At 100 operations a second a node nothing batches by itself, and each operation must still take few packets.
extends: [calm-24.yaml]
traffic: {rate: 2400, uniform: true, probe_rate: 1}
limits: {client_errors: 0, packets_per_operation: 8, healthy_at_end: true, majority_kept: true}
