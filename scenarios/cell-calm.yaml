description: One cell, and no event.
extends: [cell-short.yaml]
duration: 40s
events: []
limits: {client_errors: 0, stall: 1s, false_verdicts: 0, status_lag: 2s, healthy_at_end: true}
