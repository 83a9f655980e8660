description: The cell of cell-storm.yaml is offered three times its rate, and loses no machine.
extends: [cell-storm.yaml]
traffic: {rate: 9900}
duration: 20s
events: []
# It must also serve nine tenths of the best rate, which is the highest that it serves with no refusal. Find that with --rate.
limits: {client_errors: 0, refused_share: 0.6, refused_within: 1s, in_flight_p99: 500ms, false_verdicts: 0, healthy_at_end: true}
