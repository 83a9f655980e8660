description: One cell, with less data.
extends: [larkfield-cell.yaml, short.yaml]
limits: {client_errors: 0, stall: 250ms, p99_over_calm: 1.3, status_lag: 2s, healthy_at_end: true, majority_kept: true}
