description: One cell is offered 75,000 operations a second, and loses no machine.
extends: [cell-calm.yaml]
traffic: {rate: 75000}
# It must also serve nine tenths of the best rate, which is the highest that it serves with no refusal. Find that with --rate.
limits: {client_errors: 0, refused_share: 0.55, refused_within: 1s, false_verdicts: 0, healthy_at_end: true}
