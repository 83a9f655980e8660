description: Nothing happens. Other runs are compared with this one.
extends: [wave-pipelined.yaml]
events: []
limits: {client_errors: 0, stall: 100ms, p99: 10ms, p999: 50ms, zone_bytes_per_operation: 1500, healthy_at_end: true, majority_kept: true}
