description: The cell of cell-storm.yaml is offered three times its rate for ten seconds.
extends: [cell-storm.yaml]
events:
  - {at: 8s, do: rate, times: 3, for: 10s}
limits: {client_errors: 0, refused_share: 0.5, refused_within: 1s, in_flight_p99: 500ms, calm_within: 2s, false_verdicts: 0, healthy_at_end: true}
